"""Mail for an absent office is queued at four members until the room for its keys makes them all count as full, though
most of each disk is free. A running member is then removed, which needs its copies made again (P108, P110).

--control: half as much mail waits.
"""

import os

from rig.disks import free_mib, small_disk
from rig.group import Group
from rig.office import MIB
from rig.program import spawn
from rig.verdict import CONTROL, run, until, within


def test():
    net = Group(members=4)
    first, away = net.offices
    away.stop()
    for member in net.members:
        member.stop()
    for member in net.members:
        small_disk(member, 400)
        member.launch()
    net.healthy()
    probe = first.insist(away, b"probe")
    until(lambda: first.fate(probe)[1] == "recipient_unreachable", 90, "it is not missed", 0.5)
    for count in range(20 if CONTROL else 60):
        net.members[count % 4].try_send(away, os.urandom(2 * MIB))
    until(lambda: CONTROL or first.metric("member_disk_full") >= 3, 30, "they do not count as full")
    spawn(first.command("member remove", "4"))
    if not within(net.members[3].is_dead, 120):
        return f"a running member is not removed, with {[free_mib(it) for it in net.members]} MiB free"


run(test)
