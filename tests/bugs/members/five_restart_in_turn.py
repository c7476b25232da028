"""One of five members is dead, and the others restart in turn, one of them on an empty disk. Mail must go on, and none
may be lost. --control: none is dead.
"""

import os

from rig.group import Group
from rig.office import digest
from rig.verdict import CONTROL, run, within


def test():
    net = Group(members=5)
    (*others, dead), away = net.members, net.offices[1]
    away.stop()
    net.healthy(spare=2)
    if not CONTROL:
        dead.kill()
    sent = {}
    for member in others:
        if member is others[-1]:
            member.wipe()
        else:
            member.stop()
            member.launch()
        if not within(member.serves, 60):
            return f"four of five members run, and the one that restarted does not serve: {member.last_words()}"
        body = os.urandom(20_000)
        sent[member.insist(away, body)] = digest(body)
    if lost := net.deliver(away, sent):
        return f"accepted mail did not arrive: {lost}"


run(test)
