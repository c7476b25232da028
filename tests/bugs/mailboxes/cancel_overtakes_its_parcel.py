# Expected to fail: were sent after the cancel
"""Promise: a cancelled message is "sent no more" (docs/api.md), and "A cancel has the mailbox erase the message"
(docs/mailboxes.md).

Trigger: plain use. A message of 7 MiB for an office that is off is cancelled while it is still on its way to the
mailbox. --control: it is cancelled once it is held.
"""

import os

from rig.files import outbox_mib
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(3, 48)
    net.ready()
    a, b, box = net.offices
    b.use_mailbox(box, a)
    a.restart("uplink_kbit_s = 8000")
    a.ready()

    def sent_mib():
        return a.json("GET", "/v1/status")["traffic"]["since_start"]["sent_bytes"] / MIB

    wrong = a.send(b, os.urandom(7 * MIB))
    until(lambda: box.metric("received_bytes_total") > 2 * MIB, 60, "nothing left for the mailbox")
    if CONTROL:
        a.await_state(wrong, "held")
    need(a.json("DELETE", f"/v1/messages/{wrong}")["state"] == "overdue", "the cancel did not give `overdue`")
    before = sent_mib()
    note = a.send(b, b"Sorry, wrong file.")
    a.await_state(note, "held")
    if not within(lambda: outbox_mib(box) < 1, 10):
        return f"the mailbox keeps {outbox_mib(box):.0f} MiB of a cancelled message"
    if sent_mib() - before > 7:
        return f"{sent_mib() - before:.0f} MiB were sent after the cancel"


run(test)
