"""A recipient's disk shows room, and refuses the write of a delivery, as under a quota. Its sender must read
`recipient_full` (P27), and the mail must arrive once when the disk takes it.

--control: the disk shows that it is full.
"""

import os
from pathlib import Path

from rig.disks import faulty, fill, own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, until, within


def test():
    a, b = Network(offices=2).offices
    quota = Path(f"{b.dir}.quota")
    if CONTROL:
        own_disk(b, 580)
        fill(b, leave_mib=20)
    else:
        b.stop()
        b.start(**faulty(b.data, only="bodies", kind="enospc", **{"while": quota}))
        b.ready()
        quota.touch()
    id = a.send(b, os.urandom(MIB))
    until(lambda: b.get("/v1/status")["store"]["write_error"] or CONTROL, 60, "the write did not fail")
    if not within(lambda: a.fate(id)[1] == "recipient_full", 120):
        return f"a recipient has no room, and its sender reads {a.fate(id)}"
    later = a.send(b, b"later")
    for cause in b.data.glob("filler-*") if CONTROL else [quota]:
        cause.unlink()
    within(lambda: a.state(id) == a.state(later) == "delivered", 120)
    if [entry["id"] for entry in b.inbox()] != [id, later] or a.state(id) != "delivered":
        return f"the room is back, the inbox has {b.inbox()}, and the sender reads {a.fates([id, later])}"


run(test)
