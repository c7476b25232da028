# Expected to fail: a restore is refused with
"""docs/members.md: "Restoring needs twice the backup's size in free disk".

Three members have 3,000 short notes queued, and are backed up. The restore has ten times that size, and 8 MiB more.

--control: they have 60 long messages, which take as much disk.
"""

import os
import shutil
from pathlib import Path

from rig.disks import small_disk
from rig.group import Group
from rig.office import MIB
from rig.verdict import CONTROL, need, run


def test():
    net = Group()
    hub, field = net.offices
    net.healthy()
    field.stop()
    for _ in range(30):
        hub.batch(field, [({}, os.urandom(400_000 if CONTROL else 100)) for _ in range(2 if CONTROL else 100)])
    need(hub.cli("backup", "--out", "backup", show=True).returncode == 0, "there is no backup")
    net.down()
    size = Path("backup").stat().st_size / MIB
    shutil.rmtree(hub.data)
    small_disk(hub, room := int(10 * size) + 8)
    if (done := hub.cli("restore", "backup", show=True)).returncode:
        return f"a restore is refused with {room} MiB free, for a backup of {size:.1f} MiB: {done.err}"


run(test)
