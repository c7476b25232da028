"""Promise: `mailbox_full` is for "mail that does not fit" (docs/mailboxes.md).

Trigger: plain use. The right file does not fit beside a wrong one that is held, so its sender cancels the wrong one.
--control: it cancels first.
"""

import os

from rig.files import outbox_mib
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(3, 48)
    net.ready()
    a, b, box = net.offices
    box.restart("mailbox_mb_per_office = 20")
    b.use_mailbox(box, a)
    wrong = a.send(b, os.urandom(7 * MIB))
    a.await_state(wrong, "held")

    def cancel():
        a.json("DELETE", f"/v1/messages/{wrong}")
        until(lambda: outbox_mib(box) < 1, 30, "the mailbox keeps the wrong file")

    if CONTROL:
        cancel()
    right = a.send(b, os.urandom(7 * MIB))
    if not CONTROL:
        until(lambda: a.fate(right) == ("waiting", "mailbox_full"), 60, "nothing was refused")
        cancel()
    if not within(lambda: a.state(right) == "held", 40):
        return f"40 s after a cancel emptied the mailbox, the other file reads {a.fate(right)}"


run(test)
