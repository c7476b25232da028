# Expected to fail: the expiry of one message has ended
"""A message's expiry meets damage at every member. A trigger stands for that. --control: no damage."""

from rig.disks import change_database
from rig.group import Group
from rig.verdict import CONTROL, need, run, within

FAULT = "CREATE TRIGGER fault BEFORE UPDATE ON sent BEGIN SELECT RAISE(ABORT, 'planted'); END"


def test():
    net = Group()
    first, away = net.offices
    for machine in net.machines():
        machine.stop()
    for member in net.members:
        change_database(member, "SELECT 1" if CONTROL else FAULT)
        member.launch()
    net.healthy()
    first.ready()
    id = first.send(away, b"note", "&deadline_s=5")

    def ended():
        return [member for member in net.members if member.is_dead()]

    need(within(lambda: ended() or first.state(id) in ("failed", "overdue"), 90), "it does not expire")
    if ended():
        return f"the expiry of one message has ended a member: {ended()[0].last_words()}"


run(test)
