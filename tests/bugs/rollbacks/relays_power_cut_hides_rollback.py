"""A quiet office is snapshotted as it runs, and then sends a message. Its relays write that down, and 3 s later all
lose power. The snapshot is put back. The relays must still know of that message, so that the office warns.

--control: the relays are only killed.
"""

import signal
import time

from rig.disks import roll_back, snapshot
from rig.network import stopped_network
from rig.power import Disk
from rig.verdict import CONTROL, run, until, within


def first_entry(relay):
    path = relay.dir / "starts"
    return path.exists() and path.read_bytes()[:128]


def test():
    net = stopped_network(offices=2)
    a, b = net.offices
    disks = [Disk(relay.dir) for relay in net.relays]
    for relay, disk in zip(net.relays, disks, strict=True):
        relay.env = disk.env()
    net.start()
    b.greet(a)
    time.sleep(65)  # News goes out at most every 30 s. After two such pauses none is left over.
    a.signal(signal.SIGSTOP)
    copy = snapshot(a)
    a.signal(signal.SIGCONT)

    before = {relay: first_entry(relay) for relay in net.relays}
    a.await_state(a.send(b, b"secret"), "delivered")
    until(lambda: sum(first_entry(it) != old for it, old in before.items()) >= 20, 60, "the relays heard nothing")
    time.sleep(3)
    net.signal_relays(signal.SIGKILL)
    for node in [a, *net.relays]:
        node.kill()
    for disk in [] if CONTROL else disks:
        disk.cut()
    roll_back(a, copy)
    net.start()
    if not within(lambda: a.said("store_rolled_back"), 60):
        return "the rollback went unnoticed"


run(test)
