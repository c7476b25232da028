"""Promise: `mailbox_full` is for "mail that does not fit" (docs/mailboxes.md).

Trigger: plain use. A full mailbox refuses one message of 50 KB on each of 40 channels. Its operator then raises the
quota. --control: all are on one channel.
"""

import os
import time

from rig.network import Network
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(3, 48)
    net.ready()
    a, b, box = net.offices
    box.restart("mailbox_mb_per_office = 1")
    b.use_mailbox(box, a)
    ids = [a.send(b, os.urandom(50_000), f"&channel=case-{0 if CONTROL else n}") for n in range(50)]
    until(lambda: ("waiting", "mailbox_full") in a.fates(ids), 60, "nothing was refused", 0.5)
    time.sleep(15)  # Each channel is tried twice.
    box.restart("mailbox_mb_per_office = 1000")
    box.ready()
    if not within(lambda: a.fates(ids) == {("held", None): len(ids)}, 60, 1):
        return f"a minute after the mailbox had room, mail reads {a.fates(ids)}"


run(test)
