"""Mail that waits for a budget "moves again within seconds of the month's turn" (docs/operations.md), and the promises
hold "when clocks are wrong". A laptop with a dead clock battery boots at 2010-01-01 each day, and has no NTP. It spends
its budget, and is switched off. In the next month it is switched on.

--control: its clock is right.
"""

import os
import time

from rig.office import MIB
from rig.times import DAY, World
from rig.verdict import CONTROL, run, say, until, within


def test():
    net = World(offices=2)
    laptop, hq = net.offices

    def boot():
        if not CONTROL:
            net.set_clock(laptop, "2010-01-01T00:00:00Z")
        laptop.start()

    def traffic():
        return laptop.get("/v1/status")["traffic"]

    laptop.stop()
    laptop.configure("monthly_budget_mb = 60", "monthly_reserve_mb = 40")
    boot()
    hq.greet(laptop)
    while not traffic()["budget_spent"]:
        id = laptop.send(hq, os.urandom(MIB))
        until(lambda: laptop.state(id) == "delivered" or traffic()["budget_spent"], 60, "not delivered")
    laptop.stop()
    net.go_on(32 * DAY)
    boot()
    laptop.ready()
    hq.ready()
    out, back = laptop.send(hq, b"this month's report"), hq.send(laptop, b"this month's orders")
    if within(lambda: laptop.state(out) == hq.state(back) == "delivered", 45):
        return None
    waiting = laptop.fate(out), hq.fate(back)
    say(traffic(), laptop.cli("doctor").out)
    laptop.stop()
    net.go_on(8 * DAY)
    boot()
    time.sleep(15)
    return f"in the next month, mail from and to it reads {waiting}, and 8 days later {laptop.fate(out), hq.fate(back)}"


run(test)
