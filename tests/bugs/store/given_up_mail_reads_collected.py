# Expected to fail: reads ('collected', None) at its sender
"""A damaged message that nobody could read is given up at the recipient. Its sender then reads `collected`."""

import os

from rig.disks import flip
from rig.network import Network
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=2)
    a, b = net.offices
    a.ready()
    b.ready()
    lost = a.send(b, os.urandom(20000), "&channel=reports")
    until(lambda: a.state(lost) == "delivered", 30, "not delivered")
    a.restart()
    a.ready()
    for n in range(20 if CONTROL else 70):  # Other mail, which is collected. 65 restarts with mail do the same.
        other = a.send(b, b"note", f"&channel=case-{n}")
        until(lambda: a.state(other) == "delivered", 30, "not delivered", 0.01)
        need(b.call("DELETE", f"/v1/inbox/{other}")[0] == 204, "not collected")
        until(lambda: a.state(other) == "collected", 30, "no receipt", 0.01)
    a.stop()
    flip(b, 1000)
    status, reply = b.call("GET", f"/v1/inbox/{lost}")
    need(status == 500 and b"corrupt" in reply, f"reading gave {status}")
    need(b.call("DELETE", f"/v1/inbox/{lost}")[0] == 204, "not given up")
    a.start()
    within(lambda: a.fate(lost) != ("delivered", None), 30)
    print("the sender says", a.fate(lost))
    if a.fate(lost) != ("delivered", "lost_by_recipient"):
        return f"a message that nobody could read reads {a.fate(lost)} at its sender, not lost_by_recipient"


run(test)
