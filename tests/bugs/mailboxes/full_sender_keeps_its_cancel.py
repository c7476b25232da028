"""Promise: "A cancel has the mailbox erase the message. Keep the sender on for a few seconds after it"
(docs/mailboxes.md).

Trigger: the sender has 10 MiB of its disk free when it cancels a held report. --control: it has 40 MiB.
"""

import time

from rig.disks import fill, own_disk
from rig.network import Network
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(3, 48)
    net.ready()
    a, b, box = net.offices
    own_disk(a, 400)
    b.use_mailbox(box, a)
    report, last = a.batch(b, [({}, b"text")] * 2)
    a.await_state(last, "held")
    fill(a, 40 if CONTROL else 10)
    time.sleep(3)
    a.json("DELETE", f"/v1/messages/{report}")
    time.sleep(10)
    a.stop()
    b.start()

    def has_come(id):
        return any(it["id"] == id for it in b.inbox())

    until(lambda: has_come(last), 60, "the other mail did not arrive")
    if within(lambda: has_come(report), 1):
        return "the cancelled report came"


run(test)
