"""Promise: `mailbox_full` is for "mail that does not fit" (docs/mailboxes.md).

Trigger: the mailbox's disk is full for a moment while a note before a held file is cancelled. --control: it is not
filled.
"""

import os
import time

from rig.disks import filled_for_a_while, own_disk
from rig.files import outbox_mib
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, within


def test():
    net = Network(3, 48)
    net.ready()
    a, b, box = net.offices
    own_disk(box, 400)
    b.use_mailbox(box, a)
    wrong, file = a.send(b, b"note"), a.send(b, os.urandom(7 * MIB))
    a.await_state(file, "held")
    with filled_for_a_while(box, 300 if CONTROL else 0):
        time.sleep(2)
        a.json("DELETE", f"/v1/messages/{wrong}")
        within(lambda: a.fate(file) == ("waiting", "mailbox_full"), 15)
    later = a.send(b, b"note")
    if not within(lambda: a.state(later) == "held", 30):
        return f"30 s after the mailbox had room again it holds {outbox_mib(box):.0f} MiB: {a.fates([file, later])}"


run(test)
