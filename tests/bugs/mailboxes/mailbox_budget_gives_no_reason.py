"""A mailbox's monthly budget is spent. Mail that waits for it must say so. --control: it has no budget."""

import os

from rig.mail import deliver
from rig.network import Network
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(3, 48)
    a, b, mailbox = net.offices
    b.use_mailbox(mailbox, a)
    CONTROL or mailbox.restart("monthly_budget_mb = 100", "monthly_reserve_mb = 95")
    mailbox.ready()
    deliver(a, mailbox, os.urandom(6 << 20), "&priority=urgent")
    CONTROL or until(lambda: mailbox.get("/v1/status")["traffic"]["budget_spent"], 30, "the budget was not spent")
    id = a.send(b, os.urandom(4 << 20))
    if not within(lambda: a.fate(id) == (("held", None) if CONTROL else ("waiting", "mailbox_full")), 45):
        return f"it reads {a.fate(id)}"


run(test)
