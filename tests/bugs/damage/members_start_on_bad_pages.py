"""Two of three members lose power, and start on databases that are too damaged to open. They must copy the third's
unaided, and keep the only copies of some mail. --control: nothing is damaged.
"""

import os
from signal import SIGCONT, SIGSTOP

from rig.disks import root_page, zero_database
from rig.group import Group
from rig.office import digest
from rig.verdict import CONTROL, need, run, within


def test():
    net = Group()
    (sound, *bad), away = net.members, net.offices[1]
    away.stop()
    net.healthy()
    sound.signal(SIGSTOP)  # So that the mail's copies and entries lie at the other two.
    sent = {bad[0].insist(away, body): digest(body) for body in (os.urandom(20_000) for _ in range(10))}
    for member in bad:
        member.kill()
    for member in bad:
        if not CONTROL:
            zero_database(member, root_page(member, "sent"), 1024)
        member.launch()
    sound.signal(SIGCONT)
    if not within(lambda: all(member.serves() for member in net.members), 120):
        return f"the members do not come back unaided: {bad[0].last_words()}"
    need(CONTROL or all(member.said("database is damaged") for member in bad), "they met no damage")
    if lost := net.deliver(away, sent):
        return f"accepted mail was lost: {lost}"


run(test)
