# Expected to fail: are gone for good
"""A sender's disk has no room for the keys of its queued mail, so its copies of delivered mail give way. The recipient
then loses its disk with that mail uncollected.
--control: the disk has room.
"""

import os
import signal

from rig.disks import own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(offices=2)
    a, b = net.offices
    own_disk(a, 400 if CONTROL else 131)
    a.stop()
    net.signal_relays(signal.SIGSTOP)
    a.start()
    ids = [a.send(b, os.urandom(8 * MIB)) for _ in range(8)]
    net.signal_relays(signal.SIGCONT)
    until(lambda: all(a.state(id) == "delivered" for id in ids), 200, "the mail did not arrive", 1)
    b.wipe()

    def missing():
        return set(ids) - {entry["id"] for entry in b.inbox()}

    until(lambda: all(a.fate(id)[1] == "lost_by_recipient" for id in missing()), 200, "the mail did not settle", 0.5)
    if not within(lambda: not missing(), 5):
        return f"{len(missing())} of {len(ids)} delivered messages are gone for good"


run(test)
