"""Promise: "A cancel has the mailbox erase the message. Keep the sender on for a few seconds after it"
(docs/mailboxes.md), and urgent mail goes first.

Trigger: an office with a thin uplink has had mail from 12 others. After a power cut, it cancels a held report, and
sends an urgent note to its mailbox's own staff. --control: it is stopped cleanly.
"""

import os
import time
from signal import SIGKILL, SIGTERM

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(14, 48)
    net.ready()
    field, box, *others = net.offices
    for office in field, others[0]:
        office.restart(f'mailbox = "{box}"')
        office.ready()
    sent = [(other, other.send(field, b"news")) for other in others]
    need(len(field.take(len(sent), 60)) == len(sent), "the mail did not come")
    for other, id in sent:
        other.await_state(id, "collected")
        other.stop()
    field.await_state(report := field.send(others[0], os.urandom(MIB)), "held")
    field.stop(SIGTERM if CONTROL else SIGKILL)
    before = box.metric("outbox_messages ")
    field.restart("uplink_kbit_s = 128")
    field.ready()
    time.sleep(2)

    def receipts():
        return box.metric("outbox_messages ") - before

    field.json("DELETE", f"/v1/messages/{report}")
    field.send(box, b"evacuate", "&priority=urgent")
    need(box.take(1, 120), "the urgent note did not come")
    until(lambda: box.json("GET", "/v1/status")["store"]["outbox_bytes"] < MIB, 120, "the report was not erased")
    if receipts() >= len(others):
        return "the urgent note or the cancel waited for all the receipts"
    until(lambda: CONTROL or receipts() >= 6, 120, "the receipts do not go on")


run(test)
