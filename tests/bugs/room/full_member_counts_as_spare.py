"""`failures_to_spare` counts a member whose disk is full, though the next failure then stops all sending (P107).

Member 3's `data` lies on a small tmpfs, which is filled. If the office still says that one member can fail, member
2 is killed, and a send is tried for 15 s.

--control does not fill the disk.
"""

import shutil
import time

from rig.disks import fill, small_disk
from rig.group import Group
from rig.verdict import CONTROL, run, say, until, within


def test():
    net = Group()
    first, second, third = net.members
    net.healthy()
    third.stop()
    shutil.rmtree(third.data)
    small_disk(third, 300)
    third.launch()
    net.healthy()
    if not CONTROL:
        fill(third, leave_mib=24)
        until(lambda: net.listing()["members"][2]["disk_full"], 20, "member 3 was not found to be full")
    time.sleep(3)
    say("failures_to_spare:", spare := net.listing()["failures_to_spare"])
    if spare:
        second.kill()
        if not within(lambda: first.try_send("office-2", b"note"), 15, 0.5):
            return (
                "one could fail, it said; now every send gets "
                f"{first.call('POST', '/v1/messages?to=office-2', b'note')}"
            )


run(test)
