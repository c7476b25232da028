"""One conversation's delivery fails alike at every member, as damage that all have inherited would make it. A trigger
in the database stands for that. It must hold up only that sender's mail, which must not read `delivered` (P105).

--control: it fails nowhere.
"""

from rig.disks import change_database
from rig.group import Group
from rig.verdict import CONTROL, run, until, within

FAULT = """CREATE TRIGGER fault BEFORE INSERT ON inbox WHEN NEW.sender = (SELECT sender FROM inbox WHERE ord = 1)
           BEGIN SELECT RAISE(ABORT, 'planted'); END"""


def test():
    net = Group(offices=3)
    hub, unlucky, other = net.offices
    net.ready()
    unlucky.send(hub, b"first")
    until(lambda: all(member.inbox() for member in net.members), 60, "the first message did not arrive")

    def change_all(sql):
        for member in net.members:
            member.stop()
        for member in net.members:
            change_database(member, sql)
            member.launch()
        until(lambda: all(member.serves() for member in net.members), 60, "the members do not serve")

    change_all("SELECT 1" if CONTROL else FAULT)
    stuck = unlucky.send(hub, b"second")
    until(lambda: hub.said("planted") or unlucky.state(stuck) == "delivered", 60, "the delivery was never tried")
    sound = other.send(hub, b"third")
    if not within(lambda: other.state(sound) == "delivered", 60) or any(it.is_dead() for it in net.members):
        return f"one failed command has stopped the office: {hub.last_words()}"
    if not CONTROL and unlucky.state(stuck) == "delivered":
        return "a message that was never stored reads `delivered`"
    change_all("DROP TRIGGER IF EXISTS fault")
    if not within(lambda: stuck in [it["id"] for it in hub.inbox()], 60):
        return "the message did not arrive once it could be stored"


run(test)
