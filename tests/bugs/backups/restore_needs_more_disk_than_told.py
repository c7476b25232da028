"""docs/members.md: a restore needs the backup's size, 8 KiB more for each message and key, and 128 MiB.

Three members have 20,000 short notes queued, and are backed up. The restore has just that room.

--control: they have 80 long messages.
"""

import math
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
    for _ in range(40):
        hub.batch(field, [({}, os.urandom(400_000 if CONTROL else 100)) for _ in range(2 if CONTROL else 500)])
    need(hub.cli("backup", "--out", "backup", show=True).returncode == 0, "there is no backup")
    net.down()
    size = Path("backup").stat().st_size / MIB
    shutil.rmtree(hub.data)
    small_disk(hub, room := math.ceil(size + (80 if CONTROL else 20_000) * 8 / 1024) + 128)
    if (done := hub.cli("restore", "backup", show=True)).returncode:
        return f"a restore is refused with {room} MiB free, for a backup of {size:.1f} MiB: {done.err}"


run(test)
