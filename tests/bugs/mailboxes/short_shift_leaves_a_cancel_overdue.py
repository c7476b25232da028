"""Promise: a sender hears what became of held mail in its own next shift (docs/mailboxes.md), and `overdue` mail
"becomes `delivered` or `failed` when the recipient answers" (docs/api.md).

Trigger: plain use. A note that is held behind a report is cancelled. The recipient needs two shifts to fetch the
report. --control: it needs one.
"""

import os
import time

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(3, 48)
    net.ready()
    a, b, box = net.offices
    b.use_mailbox(box, a)
    report, note = a.send(b, os.urandom(4 * MIB)), a.send(b, b"note")
    a.await_state(note, "held")
    a.json("DELETE", f"/v1/messages/{note}")
    time.sleep(4)
    a.stop()
    if not CONTROL:
        b.configure("downlink_kbit_s = 1000")
        b.start()
        time.sleep(10)
        need(not b.inbox(), "the report has come already")
    b.restart("downlink_kbit_s = 1000000")
    need(b.take(1, 60), "the report did not come")
    time.sleep(3)
    b.stop()
    a.start()
    a.await_state(report, "collected")
    if not within(lambda: a.state(note) == "failed", 15):
        return f"the report before it was collected, and the cancelled note reads {a.fate(note)}"


run(test)
