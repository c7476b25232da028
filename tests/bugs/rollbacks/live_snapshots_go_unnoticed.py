"""Snapshots are taken of a running sender and recipient. A message is then collected, and both go back.

--control: only the recipient goes back.
"""

import signal

from rig.disks import roll_back, snapshot
from rig.network import Network
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(offices=2)
    a, b = net.offices
    b.greet(a)
    b.stop()
    a.restart()  # So that it does not take the recipient to be there, and keys nothing.
    a.ready()
    id = a.send(b, b"pay once")
    a.signal(signal.SIGSTOP)
    b.start()
    b.ready()
    b.signal(signal.SIGSTOP)
    copies = {office: snapshot(office) for office in ([b] if CONTROL else [a, b])}
    for office in (a, b):
        office.signal(signal.SIGCONT)
    need(b.take(1, 60), "it did not arrive")
    a.await_state(id, "collected")
    a.stop()
    b.stop()
    for office, copy in copies.items():
        roll_back(office, copy)
    net.start()
    until(lambda: a.state(id) in ("delivered", "collected", "failed"), 60, "it did not settle")
    if any(not entry["redelivered"] for entry in b.inbox()):
        return "a collected message was shown again with no `redelivered`"


run(test)
