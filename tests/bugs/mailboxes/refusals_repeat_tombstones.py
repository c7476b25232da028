"""Promise: `mailbox_full` is for "mail that does not fit" (docs/mailboxes.md), and urgent mail has its own room.

Trigger: plain use. A sender fills its share of a mailbox, and cancels 40 scattered notes while later mail of that
channel waits as `mailbox_full`. It then sends an urgent report. --control: the mail that waits is on another channel.
"""

import os
import time

from rig.network import Network
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(3, 48)
    net.ready()
    a, b, box = net.offices
    box.restart("mailbox_mb_per_office = 4")
    b.use_mailbox(box, a)

    def parcels():
        return box.json("GET", "/v1/status")["store"]["outbox_messages"]

    notes = a.batch(b, [({}, os.urandom(15_000)) for _ in range(80)])
    a.await_state(notes[-1], "held")
    for id in notes[::2]:
        a.json("DELETE", f"/v1/messages/{id}")
    time.sleep(3)
    before = parcels()
    later = a.batch(b, [({}, b"note")] * 500, "&channel=other" if CONTROL else "")
    until(lambda: a.fate(later[-1]) == ("waiting", "mailbox_full"), 60, "nothing was refused")
    time.sleep(35)
    report = a.send(b, os.urandom(200_000), "&priority=urgent")
    if not within(lambda: a.state(report) == "held", 10):
        extra = parcels() - before - a.fates(later).get(("held", None), 0)
        return f"an urgent report reads {a.fate(report)} behind {extra} tombstones"


run(test)
