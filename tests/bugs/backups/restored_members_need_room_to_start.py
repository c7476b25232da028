"""docs/store.md: on a full disk an office still starts, and its inbox can be read and collected.

A backup of three members is restored on a disk where it just fits, and `restore` says that the office can be started.

--control: the backup is of an office of one machine.
"""

import os
import shutil
from pathlib import Path

from rig.disks import fill, free_mib, small_disk
from rig.files import has_whole
from rig.group import Group
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until


def test():
    net = Group(1 if CONTROL else 3)
    net.ready()
    hub, field = net.offices
    id = field.send(hub, body := os.urandom(MIB))
    field.await_state(id, "delivered")
    need(hub.cli("backup", "--out", "backup").returncode == 0, "there is no backup")
    net.down()
    shutil.rmtree(hub.data)
    small_disk(hub, 600)
    fill(hub, Path("backup").stat().st_size // MIB + 20)
    # `restore` wants an empty folder, so the filler lives on only as an open file.
    (filler,) = hub.data.iterdir()
    with filler.open():
        filler.unlink()
        need("can be started now" in hub.cli("restore", "backup", show=True).out, "the restore fails")
        hub.launch()
        until(lambda: hub.serves() or hub.is_dead(), 60, "it neither serves nor exits")
        if not has_whole(hub, id, body):
            return f"the restored office does not start with {free_mib(hub)} MiB free: {hub.last_words()}"


run(test)
