"""Both offices are snapshotted late in the pause between two rounds of news, and mail is then collected. Just after the
next round, which relays need not have synced, all lose power, and both snapshots are put back. The relays may no longer
show the rollback. What comes again must still be marked, and neither audit may vouch for that time.

--control: the power goes once the relays must have synced, and both offices must warn.
"""

import signal
import time

from rig.disks import roll_back, snapshot
from rig.network import stopped_network
from rig.power import Disk
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = stopped_network(offices=2)
    a, b = net.offices
    disks = [Disk(relay.dir) for relay in net.relays]
    for relay, disk in zip(net.relays, disks, strict=True):
        relay.env = disk.env()
    net.start()
    a.await_state(a.send(b, b"first"), "delivered")
    round_at = time.monotonic() + 30
    time.sleep(10)
    a.await_state(a.send(b, b"pay once"), "delivered")
    for office in net.offices:
        office.signal(signal.SIGSTOP)
    copies = {office: snapshot(office) for office in net.offices}
    for office in net.offices:
        office.signal(signal.SIGCONT)
    a.send(b, b"lost by the rollback")
    need(len(b.take(3, 60)) == 3, "the mail did not arrive")

    time.sleep(max(0, round_at - time.monotonic()) + (12 if CONTROL else 2))
    net.signal_relays(signal.SIGKILL)
    for node in [a, b, *net.relays]:
        node.kill()
    for disk in disks:
        disk.cut()
    for office, copy in copies.items():
        roll_back(office, copy)
    net.start()
    until(lambda: len(b.inbox()) == 2, 60, "the snapshot's mail is not back")
    if not all(entry["redelivered"] for entry in b.inbox()):
        return "collected mail has come again unmarked"
    for office in net.offices:
        office.ready()
        if not within(lambda: office.get("/v1/audit/coverage")["unwitnessed_at"], 30):
            return f"the audit of {office} has no doubt"
        if CONTROL and not within(lambda: office.said("store_rolled_back"), 60):
            return f"the rollback of {office} went unnoticed"


run(test)
