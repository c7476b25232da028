"""Three members are short of disk, and one parcel waits for a mailbox that is off. Mail for an office with another
mailbox must still be held (P32).

--control: the disks have room.
"""

from rig.disks import fill, small_disk
from rig.group import Group
from rig.verdict import CONTROL, run, until, within


def test():
    net = Group(members=3, offices=5)
    a, x, x_box, y, y_box = net.offices
    for member in net.members:
        member.stop()
    for member in net.members:
        small_disk(member, 600)
        member.launch()
    net.ready()
    x.use_mailbox(x_box, a)
    y.use_mailbox(y_box, a)
    x_box.stop()
    for member in net.members:
        member.stop()
    for member in net.members:
        fill(member, 500 if CONTROL else 130)
        member.launch()
    until(a.can_send, 60, "it cannot send")
    until(lambda: CONTROL or a.get("/v1/status")["group"]["failures_to_spare"] == 0, 60, "they are not full")
    until(lambda: a.metric("outbox_messages") == 0, 60, "earlier mail has not settled")
    a.insist(x, b"for the mailbox that is off")
    until(lambda: a.metric("outbox_messages") > 1, 120, "it was not sealed")
    id = a.insist(y, b"for the mailbox that is on")
    if not within(lambda: a.state(id) == "held", 60):
        return f"mail for another mailbox reads {a.fate(id)}"


run(test)
