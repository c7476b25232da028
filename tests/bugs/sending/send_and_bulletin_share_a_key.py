# Expected to fail: a send and a bulletin under one key both went
"""A send and a bulletin of other bytes come at once under one key. One must get 409 (docs/api.md).

--control: one after the other.
"""

from concurrent.futures import ThreadPoolExecutor

from rig.network import Network
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48)
    net.ready()
    a, b = net.offices

    def post(path, key):
        return a.call("POST", f"/v1/{path}", path.encode(), Idempotency_Key=key)[0]

    paths = ["bulletins", f"messages?to={b}"]
    with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
        for key in range(300):
            paths.reverse()
            answers = sorted(pool.map(post, paths, [str(key)] * 2))
            if answers == [202, 202]:
                return f"a send and a bulletin under one key both went, at try {key + 1}"
            need(answers == [202, 409], f"they got {answers}")


run(test)
