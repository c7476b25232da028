"""The syncs of `redo` fail at a member with company. It must count that and start again, and lose nothing.

--control: no sync fails.
"""

import os

from rig.disks import faulty
from rig.group import Group
from rig.office import digest
from rig.verdict import CONTROL, run, within


def test():
    net = Group()
    member, away, flag = net.members[2], net.offices[1], net.home / "failing"
    away.stop()
    member.stop()
    member.start(**faulty(member.data, **{"while": flag, "only": f"sync {member.data}/redo"}))
    net.healthy()
    CONTROL or flag.touch()
    sent = {net.members[0].insist(away, body := os.urandom(1000)): digest(body)}
    if not CONTROL and not within(lambda: member.said("tries a new start"), 60):
        return "a member goes on after a failed sync as if there had been none"
    flag.unlink(missing_ok=True)
    net.healthy()
    if bool(member.metric("disk_failures_total")) == CONTROL:
        return "the metric does not count the failed sync"
    if lost := net.deliver(away, sent):
        return f"accepted mail did not arrive: {lost}"


run(test)
