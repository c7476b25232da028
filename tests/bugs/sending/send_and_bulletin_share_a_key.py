"""A send and a bulletin come at once under one key. Bulletins have keys of their own (docs/api.md), so both go, in
either order, and a repeat of each gets its own id and sends nothing.

--control: one after the other.
"""

import json
from concurrent.futures import ThreadPoolExecutor

from rig.network import Network
from rig.verdict import CONTROL, run

TRIES = 300


def test():
    net = Network(2, 48)
    net.ready()
    a, b = net.offices

    def post(path, key):
        status, answer = a.call("POST", f"/v1/{path}", f"{path} {key}".encode(), Idempotency_Key=key)
        return status, json.loads(answer).get("id")

    paths = ["bulletins", f"messages?to={b}"]
    with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
        for key in range(TRIES):
            paths.reverse()
            first, repeat = (list(pool.map(post, paths, [str(key)] * 2)) for _ in range(2))
            if [status for status, _ in first] != [202, 202] or repeat != first:
                return f"at try {key + 1} they got {first}, and their repeats {repeat}"
    last = a.send(b, b"last")
    a.await_state(last, "delivered")
    expected = [f"{path} {key}".encode() for path in paths for key in range(TRIES)] + [b"last"]
    if sorted(body for _, body in b.take(len(expected), 120)) != sorted(expected) or b.inbox():
        return "the recipient did not get each once"


run(test)
