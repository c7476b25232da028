"""A message's expiry cannot be stored at any member, until the next message has come. A trigger stands for that. No
member may end, and it must expire once it can. --control: it can at once.
"""

from rig.disks import change_database
from rig.group import Group
from rig.verdict import CONTROL, need, run, within

FAULT = """CREATE TRIGGER fault BEFORE UPDATE ON sent WHEN (SELECT count(*) FROM sent) < 2
           BEGIN SELECT RAISE(ABORT, 'planted'); END"""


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

    need(within(lambda: CONTROL or first.said("planted"), 90), "the expiry was never tried")
    if not within(lambda: ended() or first.try_send(away, b"next"), 60):
        return "a refused expiry has stopped the office"
    if not within(lambda: ended() or first.state(id) in ("failed", "overdue"), 90):
        return "the message does not expire once it can"
    if ended():
        return f"the expiry of one message has ended a member: {ended()[0].last_words()}"


run(test)
