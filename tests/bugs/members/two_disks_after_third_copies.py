"""Mail is accepted while one of three members is away. Once that one is back and has had time for its copies, the other
two lose their disks at once. --control: one does.
"""

import os

from rig.group import Group
from rig.office import digest
from rig.verdict import CONTROL, run, until, within


def test():
    net = Group()
    survivor, away = net.members[0], net.offices[1]
    away.stop()
    net.healthy()
    survivor.stop()
    bodies = [os.urandom(40_000) for _ in range(30)]
    sent = {net.members[1].insist(away, body): digest(body) for body in bodies}
    survivor.start()

    def bytes_held():
        return len((survivor.data / "bodies").read_bytes().replace(b"\0", b""))

    if not CONTROL and not within(lambda: bytes_held() > 29.5 * (40_000 + 4096), 240, 1):  # With their parity.
        return "no third copies are made"
    net.healthy()
    victims = net.members[2:] if CONTROL else net.members[1:]
    for member in victims:
        member.stop()  # It first lists the copies that it has made.
    for member in victims:
        member.wipe()
    until(survivor.serves, 60, "the office does not serve")
    if lost := net.deliver(away, sent, 30):
        return f"two lost disks of three lost accepted mail: {lost}"


run(test)
