"""One sync of a member's `store.db` fails, and Linux drops its pages. The member must say so and start again, and lose
nothing. --control: no sync fails.
"""

import os

from rig.disks import lossy_sync
from rig.group import Group
from rig.office import digest
from rig.verdict import CONTROL, run, until, within


def test():
    net = Group()
    member, away = net.members[2], net.offices[1]
    away.stop()
    member.stop()
    env, flag = lossy_sync(member)
    member.start(**env)
    net.healthy()
    sent, starts = {}, member.logged().count("office started")

    def send():
        body = os.urandom(1000)
        sent[member.insist(away, body)] = digest(body)

    CONTROL or flag.touch()
    until(lambda: send() or not flag.exists(), 120, "no sync failed", 0.2)
    if not CONTROL and not within(lambda: member.logged().count("office started") > starts, 60):
        return "a member goes on after a failed sync as if there had been none"
    net.healthy()
    if member.metric("disk_failures_total") != (not CONTROL):
        return "the metric does not count the failed sync"
    send()
    if lost := net.deliver(away, sent):
        return f"accepted mail did not arrive: {lost}"
    if "bad page" in member.logged():
        return "a failed sync damaged the database"


run(test)
