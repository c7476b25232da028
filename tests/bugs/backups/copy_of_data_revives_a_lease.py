"""docs/operations.md: "A copy of `data` also serves" as a backup. One is taken while a worker has a message for an
hour. The worker collects it. The copy is put back, and new urgent mail comes.

--control: a backup is taken and restored instead.
"""

import shutil

from rig.mail import deliver
from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, need, run


def test():
    net = Network(offices=2, relays=48)
    a, b = net.offices
    b.greet(a)
    id = deliver(a, b, b"stock: 7")

    def claim():
        return b.json("POST", "/v1/inbox/claim?lease_s=3600&wait_s=10")["messages"]

    need(claim(), "the claim gave nothing")
    must("backup", "--dir", b.dir, "--out", net.home / "backup")
    b.stop()
    shutil.copytree(b.data, net.home / "copy")
    b.start()
    b.collect(id)
    a.await_state(id, "collected")
    b.stop()
    shutil.rmtree(b.data)
    if CONTROL:
        must("restore", "--dir", b.dir, net.home / "backup")
    else:
        shutil.copytree(net.home / "copy", b.data)
    net.start()
    deliver(a, b, b"road closed", "&priority=urgent")
    if not claim():
        return f"no worker gets any mail after the copy is put back, though the inbox has {len(b.inbox())} messages"


run(test)
