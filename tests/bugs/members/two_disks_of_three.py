# Expected to fail: two lost disks of three
"""Two of three members lose their disks at once, which is one more than the office tolerates, while the third is
away and so has no copies of the latest mail.

--control: one does.
"""

import os

from rig.group import Group
from rig.office import digest
from rig.verdict import CONTROL, run, within


def test():
    net = Group()
    away = net.offices[1]
    away.stop()
    net.healthy()
    net.members[0].stop()  # So that the copies lie at the other two.
    bodies = [os.urandom(40_000) for _ in range(30)]
    sent = {net.members[1].insist(away, body): digest(body) for body in bodies}
    victims = net.members[2:] if CONTROL else net.members[1:]
    for member in victims:
        member.kill()
    for member in victims:
        member.wipe()
    net.members[0].launch()
    if not within(net.members[0].serves, 60):
        return "after two lost disks of three, the office does not serve"
    if lost := net.deliver(away, sent, 30):
        return f"two lost disks of three lost accepted mail: {lost}"


run(test)
