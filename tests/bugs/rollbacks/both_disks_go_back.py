"""A message is collected. Snapshots then roll both its sender and its recipient back to before it left.

--control: only the recipient goes back.
"""

from rig.disks import roll_back, snapshot
from rig.network import Network
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(offices=2)
    a, b = net.offices
    b.greet(a)
    b.stop()
    id = a.send(b, b"pay once")
    a.stop()
    copies = {office: snapshot(office) for office in ([b] if CONTROL else [a, b])}
    net.start()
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
