"""Three members have queued so much for an absent office that they are near refusing more, with most of their disks
free. One parcel waits for a mailbox that is off. Mail for an office with another mailbox must still be held (P32).

--control: less is queued.
"""

import os
import time

from rig.disks import free_mib, small_disk
from rig.group import Group
from rig.office import MIB
from rig.verdict import CONTROL, run, until, within


def test():
    net = Group(offices=6)
    a, away, x, x_box, y, y_box = net.offices
    for member in net.members:
        member.stop()
    for member in net.members:
        small_disk(member, 400)
        member.launch()
    net.ready()
    x.use_mailbox(x_box, a)
    y.use_mailbox(y_box, a)
    away.stop()
    x_box.stop()
    probe = a.insist(away, b"probe")
    until(lambda: a.fate(probe)[1] == "recipient_unreachable", 90, "it is not missed", 0.5)
    a.insist(x, b"first")
    time.sleep(20)  # So that the mailbox is missed too, and the next parcel gets no key.
    ids = []
    while len(ids) < (10 if CONTROL else 999) and (id := net.members[len(ids) % 3].try_send(away, os.urandom(2 * MIB))):
        ids.append(id)
    a.json("DELETE", f"/v1/messages/{ids[-1]}")
    until(lambda: CONTROL or a.metric("member_disk_full") >= 2, 30, "they do not count as full")
    a.insist(x, b"second")
    time.sleep(2)
    id = until(lambda: a.try_send(y, b"urgent", "&priority=urgent"), 30, "the urgent mail was refused")
    if not within(lambda: a.state(id) == "held", 60):
        return f"urgent mail reads {a.fate(id)}, with {[free_mib(it) for it in net.members]} of 400 MiB free"


run(test)
