"""A backup of members is restored, and the disk then fills before the first start, which must move the bodies. The
error must name the lack of room, and no upgrade. With room, the office must start and have its mail.

--control: the disk does not fill.
"""

import os
import shutil

from rig.disks import fill, small_disk
from rig.files import has_whole
from rig.group import Group
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until


def test():
    net = Group(3)
    net.ready()
    hub, field = net.offices
    id = field.send(hub, body := os.urandom(4 * MIB))
    field.await_state(id, "delivered")
    need(hub.cli("backup", "--out", "backup").returncode == 0, "there is no backup")
    net.down()
    shutil.rmtree(hub.data)
    small_disk(hub, 600)
    need(hub.cli("restore", "backup", show=True).returncode == 0, "the restore fails")
    if not CONTROL:
        before = set(hub.data.iterdir())
        fill(hub, 1)
        (filler,) = set(hub.data.iterdir()) - before
        hub.launch()
        until(hub.is_dead, 60, "it does not exit")
        if "upgrade" in hub.last_words() or "lacks room" not in hub.last_words():
            return f"an office that only lacks disk says: {hub.last_words()}"
        filler.unlink()
    hub.start()
    if not has_whole(hub, id, body):
        return "with room, the restored office lacks its mail"


run(test)
