# Expected to fail at times: after the month's turn the mail still reads
"""A recipient's monthly budget is spent, and mail waits at its sender. The month turns, and the mail must move within
seconds (P33).

default: the recipient has a mailbox and is switched off meanwhile. The mail is not handed to the mailbox.
--restart: the recipient has no mailbox, has never had mail from this sender, and is restarted once.
--control: the recipient just stays on.
"""

import os
import sys
import time

from rig.clocks import faketime
from rig.network import Network
from rig.verdict import CONTROL, run, until, within

RESTART = "--restart" in sys.argv


def test():
    net = Network(offices=3, relays=48)
    a, b, other = net.offices
    clock = net.home / "clock"
    clock.write_text("+0d")
    b.env |= faketime(FAKETIME_TIMESTAMP_FILE=str(clock), FAKETIME_CACHE_DURATION="1")
    b.restart("monthly_budget_mb = 12", "monthly_reserve_mb = 2", *[f'mailbox = "{other}"'] * (not RESTART))
    b.ready()
    if not RESTART:
        b.greet(a)
    other.send(b, os.urandom(6 << 20), "&priority=urgent")
    until(lambda: b.get("/v1/status")["traffic"]["budget_spent"], 30, "the budget was not spent")
    ids = [a.send(b, os.urandom(1 << 20))]
    until(lambda: a.fate(ids[0])[1] == "recipient_budget_spent", 30, "the sender did not hear of the budget")
    time.sleep(135)
    if not CONTROL:
        b.stop()
        if RESTART:
            b.start()
            b.ready()
    (net.home / "new").write_text("+31d")
    (net.home / "new").rename(clock)
    if not within(lambda: a.state(ids[0]) in ("held", "delivered"), 60, 1):
        return f"60 s after the month's turn the mail still reads {a.fates(ids)}"


run(test)
