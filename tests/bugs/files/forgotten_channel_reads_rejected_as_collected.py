"""A recipient rejects a message, and its sender hears of that. After mail on many other channels the recipient forgets
that one. The sender then goes back to a disk from before the rejection, and must not read `collected`.

--control: there are too few channels for any to be forgotten.
"""

import shutil

from rig.network import Network
from rig.verdict import CONTROL, run, until


def test():
    net = Network(2, 48)
    (a, b), old = net.offices, net.home / "old"
    b.greet(a)
    (id,) = a.batch(b, [({"Channel": "first"}, b"x")])
    a.await_state(id, "delivered")
    # An incarnation's last cursor is kept for longer.
    a.await_state(later := a.send(b, b"later"), "delivered")
    b.json("POST", "/v1/collect", {"ids": [later]})
    a.stop()
    shutil.copytree(a.data, old)
    b.json("POST", "/v1/collect", {"ids": [id], "rejected": "no"})
    a.start()
    a.await_state(id, "rejected")
    for turn in range(1 if CONTROL else 5):
        ids = a.batch(b, [({"Channel": f"c{turn}-{nth}"}, b"x") for nth in range(50)])
        for other in ids:
            a.await_state(other, "delivered")
        b.json("POST", "/v1/collect", {"ids": ids})
        for other in ids:
            a.await_state(other, "collected")
        if turn == 0:
            a.restart()
    a.stop()
    shutil.rmtree(a.data)
    old.rename(a.data)
    a.start()
    until(lambda: a.get("/v1/status")["store"]["outbox_messages"] == 0, 120, "not settled")
    if a.state(id) == "collected":
        return "a rejected message reads `collected`"


run(test)
