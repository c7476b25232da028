# Expected to fail: of a cancelled file
"""Promise: "A cancel has the mailbox erase the message" (docs/mailboxes.md).

Trigger: plain use. A note is held. In its sender's next shift a wrong file and another note are held, and the file is
cancelled. --control: the sender does not restart.
"""

import os
import time

from rig.files import outbox_mib
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, within


def test():
    net = Network(3, 48)
    net.ready()
    a, b, box = net.offices
    b.use_mailbox(box, a)
    a.await_state(a.send(b, b"Monday's note"), "held")
    if not CONTROL:
        a.restart()
        a.ready()
    wrong, note = a.send(b, os.urandom(20 * MIB)), a.send(b, b"Sorry, wrong file.")
    a.await_state(note, "held")
    a.json("DELETE", f"/v1/messages/{wrong}")
    time.sleep(8)
    a.stop()
    kept = outbox_mib(box)
    b.configure("downlink_kbit_s = 2000")
    b.start()
    has_come = within(lambda: any(it["id"] == note for it in b.inbox()), 30)
    if kept > 1 or not has_come:
        return f"the mailbox keeps {kept:.0f} MiB of a cancelled file. The note behind it came in 30 s: {has_come}"


run(test)
