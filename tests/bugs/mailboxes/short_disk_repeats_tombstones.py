"""Promise: a cancelled message is "sent no more" (docs/api.md), and "A cancel has the mailbox erase the message"
(docs/mailboxes.md).

Trigger: a sender's disk has no room to seal a large message, which waits as `disk_full`. Five held notes of its channel
are cancelled. --control: the large message is on another channel.
"""

import os
import time

from rig.disks import fill, own_disk
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, until


def test():
    net = Network(3, 48)
    net.ready()
    a, b, box = net.offices
    own_disk(a, 400)
    b.use_mailbox(box, a)

    def figures():
        parcels = box.json("GET", "/v1/status")["store"]["outbox_messages"]
        return parcels, a.json("GET", "/v1/status")["traffic"]["since_start"]["sent_bytes"]

    notes = a.batch(b, [({}, b"note")] * 10)
    a.await_state(notes[-1], "held")
    box.stop()
    # Only two batches are sealed while the mailbox is away.
    for _ in range(4):
        a.send(b, b"note", "&channel=other")
        time.sleep(0.5)
    large = a.send(b, os.urandom(7 * MIB), "&channel=other" if CONTROL else "")
    fill(a, 40)
    box.start()
    until(lambda: a.fate(large) == ("waiting", "disk_full"), 60, "the large message does not wait")
    for id in notes[::2]:
        a.json("DELETE", f"/v1/messages/{id}")
    time.sleep(5)
    before = figures()
    time.sleep(20)
    after = figures()
    if after[0] > before[0] + 5:
        return f"in 20 s the mailbox got {after[0] - before[0]} more parcels, for {(after[1] - before[1]) >> 10} KiB"


run(test)
