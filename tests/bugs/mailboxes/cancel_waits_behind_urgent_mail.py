"""Promise: "A cancel has the mailbox erase the message. Keep the sender on for a few seconds after it"
(docs/mailboxes.md).

Trigger: plain use. An urgent message of 7 MiB is crossing a thin link when a held report is cancelled. Their sender
stays on for 20 s more. --control: that message is not urgent.
"""

import os
import time

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(3, 48)
    net.ready()
    a, b, box = net.offices
    b.use_mailbox(box, a)
    a.restart("uplink_kbit_s = 1000")
    a.ready()
    report, last = a.batch(b, [({}, b"text")] * 2)
    a.await_state(last, "held")
    before = a.metric("sent_bytes_total")
    a.send(b, os.urandom(7 * MIB), "&channel=maps" + ("" if CONTROL else "&priority=urgent"))
    until(lambda: a.metric("sent_bytes_total") > before + MIB / 2, 60, "nothing left for the mailbox")
    a.json("DELETE", f"/v1/messages/{report}")
    time.sleep(20)
    a.stop()
    b.start()

    def has_come(id):
        return any(it["id"] == id for it in b.inbox())

    until(lambda: has_come(last), 60, "the other mail did not arrive")
    if within(lambda: has_come(report), 1):
        return "the cancelled report came"


run(test)
