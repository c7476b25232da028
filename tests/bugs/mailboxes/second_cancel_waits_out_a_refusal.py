"""Promise: "A cancel has the mailbox erase the message. Keep the sender on for a few seconds after it"
(docs/mailboxes.md).

Trigger: the mailbox's disk is full. A held note is cancelled, and 35 s later a held report. Their sender stays on for
15 s more. --control: only the report is cancelled.
"""

import time

from rig.disks import filled_for_a_while, own_disk
from rig.network import Network
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(3, 48)
    net.ready()
    a, b, box = net.offices
    own_disk(box, 400)
    b.use_mailbox(box, a)
    note, report, last = ids = [a.send(b, b"text", f"&channel={name}") for name in ("notes", "reports", "other")]
    for id in ids:
        a.await_state(id, "held")
    with filled_for_a_while(box, 0):
        time.sleep(2)
        if not CONTROL:
            a.json("DELETE", f"/v1/messages/{note}")
        time.sleep(35)
        a.json("DELETE", f"/v1/messages/{report}")
        time.sleep(15)
        a.stop()
    b.start()

    def has_come(id):
        return any(it["id"] == id for it in b.inbox())

    until(lambda: has_come(last), 60, "the other mail did not arrive")
    if within(lambda: has_come(report), 3):
        return "the cancelled report came"


run(test)
