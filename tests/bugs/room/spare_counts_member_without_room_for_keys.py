"""Mail waits for an absent office. One of three members has no room for its keys, so it refuses every new message. It
must not count in `failures_to_spare`.

--control: no mail waits, and it must count.
"""

import os
import shutil

from rig.disks import small_disk
from rig.group import Group
from rig.office import MIB
from rig.verdict import CONTROL, run, until, within


def test():
    net = Group(offices=3)
    first, _, third = net.members
    net.healthy()
    third.stop()
    shutil.rmtree(third.data)
    small_disk(third, 600)
    third.launch()
    net.healthy()
    net.offices[2].stop()
    probe = first.insist("office-3", b"probe")
    until(lambda: first.fate(probe)[1] == "recipient_unreachable", 90, "it is not missed", 0.5)
    for _ in range(0 if CONTROL else 28):
        first.insist("office-3", os.urandom(8 * MIB))
    if not within(lambda: net.listing()["failures_to_spare"] == CONTROL, 30, 0.5):
        return f"failures_to_spare is {net.listing()['failures_to_spare']}"


run(test)
