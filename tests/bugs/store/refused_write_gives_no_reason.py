# Expected to fail: its sender reads ('waiting', 'recipient_unreachable')
"""A recipient's disk shows room, and refuses the write of a delivery, as under a quota. Its sender must read
`recipient_full` (P27).

--control: the disk shows that it is full.
"""

import os

from rig.disks import faulty, fill, own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, until


def test():
    a, b = Network(offices=2).offices
    if CONTROL:
        own_disk(b, 580)
        fill(b, leave_mib=20)
    else:
        b.stop()
        b.start(**faulty(b.data, at=1, only="bodies", kind="enospc+"))
        b.ready()
    id = a.send(b, os.urandom(MIB))
    until(lambda: b.get("/v1/status")["store"]["write_error"] or CONTROL, 60, "the write did not fail")
    until(lambda: a.fate(id)[1] in ("recipient_full", "recipient_unreachable"), 120, "it gives no reason")
    if a.fate(id)[1] != "recipient_full":
        return f"a recipient has no room, and its sender reads {a.fate(id)}"


run(test)
