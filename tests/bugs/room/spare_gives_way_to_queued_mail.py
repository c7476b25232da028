"""A sender with no link queues all the mail that its disk takes. That must leave, keys and all, though nothing is
collected, and come again when the recipient then loses its disk.
--control: the disk has room.
"""

import os
import signal

from rig.disks import own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=2)
    a, b = net.offices
    own_disk(a, 400 if CONTROL else 131)
    a.stop()
    net.signal_relays(signal.SIGSTOP)
    a.start()
    ids = list(filter(None, (a.try_send(b, os.urandom(8 * MIB)) for _ in range(8))))
    need(len(ids) >= 2, "too little was accepted")
    net.signal_relays(signal.SIGCONT)
    until(lambda: all(a.state(id) == "delivered" for id in ids), 200, "the mail did not arrive", 1)
    b.wipe()

    def missing():
        return set(ids) - {entry["id"] for entry in b.inbox()}

    until(lambda: all(a.fate(id)[1] == "lost_by_recipient" for id in missing()), 200, "the mail did not settle", 0.5)
    if not within(lambda: not missing(), 5):
        return f"{len(missing())} of {len(ids)} delivered messages are gone for good"


run(test)
