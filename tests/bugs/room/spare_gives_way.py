"""A sender's outbox is short of room, so its spare copies of delivered mail give way. The recipient then loses its
disk with that mail uncollected.

--control: the outbox has room.
"""

import os

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=2)
    a, b = net.offices
    a.restart(f"outbox_mb = {400 if CONTROL else 8}")
    ids = []
    for _ in range(16):
        if id := a.try_send(b, os.urandom(MIB)):
            a.await_state(id, "delivered")
            ids.append(id)
    need(ids, "nothing was accepted")
    b.wipe()

    def missing():
        return set(ids) - {entry["id"] for entry in b.inbox()}

    until(lambda: all(a.fate(id)[1] == "lost_by_recipient" for id in missing()), 90, "the mail did not settle", 0.5)
    if not within(lambda: not missing(), 5):
        return f"{len(missing())} of {len(ids)} delivered messages are gone for good: {a.fates(missing())}"


run(test)
