"""An office tells its relays of a message, is snapshotted, and sends another before it may tell them again. Relays put
off syncing such news. Once it is due, all lose power, and the snapshot is put back. The office must still warn.

--control: the relays are only killed.
"""

import signal
import time

from rig.disks import roll_back, snapshot
from rig.network import stopped_network
from rig.power import Disk
from rig.verdict import CONTROL, run, within


def test():
    net = stopped_network(offices=2)
    a, b = net.offices
    disks = [Disk(relay.dir) for relay in net.relays]
    for relay, disk in zip(net.relays, disks, strict=True):
        relay.env = disk.env()
    net.start()
    a.await_state(a.send(b, b"first"), "delivered")
    time.sleep(3)  # What the next news leaves of its 30 s, the relays may use.
    a.signal(signal.SIGSTOP)
    copy = snapshot(a)
    a.signal(signal.SIGCONT)

    a.await_state(a.send(b, b"second"), "delivered")
    time.sleep(33)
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
