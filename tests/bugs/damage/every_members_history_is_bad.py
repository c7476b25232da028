"""Each of three members has a bad page in its history, and one then loses its disk. Mail must go on, and that member
must come back. --control: nothing is damaged.
"""

import os

from rig.disks import root_page, zero_database
from rig.group import Group
from rig.office import digest
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Group()
    first, other = net.offices
    net.healthy()
    bodies = [os.urandom(100) for _ in range(300)]
    ids = [first.insist(other, body) for body in bodies]
    need(len(other.take(300, 120)) == 300, "the mail did not arrive")
    first.await_collected(ids)
    for member in net.members:
        member.stop()
    for member in net.members:
        if not CONTROL:
            zero_database(member, root_page(member, "history"), 1024)
        member.launch()
    net.healthy()

    def meets_damage():
        for member in net.members:
            member.send_unchecked(other, bodies[3], timeout=5)
        return CONTROL or any(member.said("database is damaged") for member in net.members)

    until(meets_damage, 60, "no repeat met the damage", 0.5)
    net.members[2].wipe()
    if not within(lambda: all(member.serves() for member in net.members), 120):
        return f"damaged history has stopped a member: {first.cli('member list').out}"
    sent = {member.insist(other, body := os.urandom(100)): digest(body) for member in net.members}
    if lost := net.deliver(other, sent):
        return f"new mail did not arrive: {lost}"
    if bodies[3] in [body for _, body in other.take(1, 3)] or len(net.states()) > len(ids) + len(sent):
        return "a repeat was sent again"


run(test)
