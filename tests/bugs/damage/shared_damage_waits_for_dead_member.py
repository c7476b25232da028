"""One of three members is down, and a send meets damage that all have. A trigger stands for that.
--control: none is down.
"""

from rig.disks import change_database
from rig.group import Group
from rig.verdict import CONTROL, run, until, within


def test():
    net = Group()
    first, away = net.offices
    for machine in net.machines():
        machine.stop()
    for member in net.members:
        change_database(member, "CREATE TRIGGER fault BEFORE INSERT ON keys BEGIN SELECT RAISE(ABORT, 'planted'); END")
        member.launch()
    net.healthy()

    def is_accepted():
        return first.call("POST", f"/v1/messages?to={away}", b"other", timeout=5)[0] == 202

    if not CONTROL:
        net.members[2].kill()
    until(is_accepted, 60, "two did not go on")

    def meets_damage():
        first.send_unchecked(away, b"keyed", timeout=5)
        return first.said("planted")

    until(meets_damage, 60, "no damage is met")
    if not within(is_accepted, 20, 1):
        return "two of three members run, and accept no mail"


run(test)
