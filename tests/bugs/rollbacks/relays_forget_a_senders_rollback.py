"""A stopped sender gets a snapshot, and its waiting message is then collected. The sender goes back to the snapshot and
the recipient loses its disk, while all relays restart.

--control: the relays keep running.
"""

import shutil

from rig.disks import roll_back, snapshot
from rig.network import Network
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(offices=2)
    a, b = net.offices
    b.stop()
    id = a.send(b, b"pay once")
    a.stop()
    copy = snapshot(a)
    net.start()
    need(b.take(1, 60), "it did not arrive")
    a.await_state(id, "collected")
    for node in [a, b] + ([] if CONTROL else net.relays):
        node.stop()
    roll_back(a, copy)
    shutil.rmtree(b.data)
    net.start()
    until(lambda: a.state(id) in ("delivered", "collected", "failed"), 60, "it did not settle")
    if any(not entry["redelivered"] for entry in b.inbox()):
        return "a collected message was shown again with no `redelivered`"


run(test)
