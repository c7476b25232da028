# Expected to fail: the cancelled report came
"""Promise: "A cancel has the mailbox erase the message. Keep the sender on for a few seconds after it"
(docs/mailboxes.md).

Trigger: the disks of all the sender's members are full when it cancels a held report. --control: each has 200 MiB.
"""

import time

from rig.disks import fill, own_disk
from rig.group import Group
from rig.verdict import CONTROL, run, until, within


def test():
    net = Group(offices=3)
    net.ready()
    a, b, box = net.offices
    for member in net.members:
        own_disk(member, 400)
    net.healthy()
    b.use_mailbox(box, a)
    report, last = a.batch(b, [({}, b"text")] * 2)
    a.await_state(last, "held")
    for member in net.members:
        fill(member, 200 if CONTROL else 0)
    time.sleep(3)
    a.json("DELETE", f"/v1/messages/{report}")
    time.sleep(10)
    for member in net.members:
        member.stop()
    b.start()

    def has_come(id):
        return any(it["id"] == id for it in b.inbox())

    until(lambda: has_come(last), 60, "the other mail did not arrive")
    if within(lambda: has_come(report), 1):
        return "the cancelled report came"


run(test)
