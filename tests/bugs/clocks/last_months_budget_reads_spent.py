"""`status` "shows the month's count" (docs/operations.md), and `doctor` and a waiting message name the true cause.
A laptop spends its budget, and is switched off. In the next month it starts with no link. Every clock is right.

--control: it has its link.
"""

import os
from signal import SIGSTOP

from rig.office import MIB
from rig.times import DAY, World
from rig.verdict import CONTROL, run, say, until, within


def test():
    net = World(offices=2)
    laptop, hq = net.offices

    def traffic():
        return laptop.get("/v1/status")["traffic"]

    laptop.restart("monthly_budget_mb = 60", "monthly_reserve_mb = 50")
    hq.greet(laptop)
    while not traffic()["budget_spent"]:
        id = laptop.send(hq, os.urandom(MIB))
        until(lambda: laptop.state(id) == "delivered" or traffic()["budget_spent"], 60, "not delivered")
    laptop.stop()
    net.go_on(32 * DAY)
    if not CONTROL:
        net.signal_relays(SIGSTOP)
    laptop.start()
    note = laptop.insist(hq, b"this month's report")
    if not within(lambda: not traffic()["budget_spent"], 30 if CONTROL else 10):
        say(laptop.cli("doctor").out)
        return f"32 days later the budget of {traffic()['month']} reads as spent, and a note {laptop.fate(note)}"


run(test)
