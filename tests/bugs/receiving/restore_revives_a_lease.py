"""A backup is taken while a worker has a message for an hour. The worker collects it. The backup is restored, and new
urgent mail comes.

--control: the backup is taken just before the claim.
"""

from rig.network import Network
from rig.program import must
from rig.verdict import CONTROL, need, run


def test():
    net = Network(offices=2, relays=48)
    a, b = net.offices
    b.greet(a)
    a.await_state(id := a.send(b, b"stock: 7"), "delivered")

    def claim():
        return b.json("POST", "/v1/inbox/claim?lease_s=3600&wait_s=10")["messages"]

    def back_up():
        return must("backup", "--dir", b.dir, "--out", net.home / "backup")

    for step in [back_up, claim] if CONTROL else [claim, back_up]:
        need(step(), f"{step.__name__} gave nothing")
    b.collect(id)
    a.await_state(id, "collected")
    b.stop()
    b.data.rename(net.home / "aside")
    must("restore", "--dir", b.dir, net.home / "backup")
    b.start()
    b.ready()
    a.await_state(a.send(b, b"road closed", "&priority=urgent"), "delivered")
    if not claim():
        return f"no worker gets any mail after the restore, though the inbox has {len(b.inbox())} messages"


run(test)
