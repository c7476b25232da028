"""Dates go by network time (docs/internals/relays.md). A laptop whose own clock is a year ahead has heard the time. It
sleeps for ten minutes, which it counts rightly, and accepts a note before its link is back.

--control: it does not sleep.
"""

import time
from signal import SIGCONT, SIGSTOP

from rig.times import DAY, World
from rig.verdict import CONTROL, run


def test():
    net = World(offices=2)
    laptop, hq = net.offices
    net.skew(laptop, 365 * DAY)
    hq.greet(laptop)
    net.signal_relays(SIGSTOP)
    laptop.signal(SIGSTOP)
    net.go_on(0 if CONTROL else 600)
    laptop.signal(SIGCONT)
    time.sleep(5)
    id = laptop.send(hq, b"a note")
    net.signal_relays(SIGCONT)
    laptop.await_state(id, "delivered")
    if (error := laptop.message(id)["accepted_at"] - net.now()) > 600:
        return f"a delivered note's `accepted_at` is {error / DAY:.0f} days ahead"


run(test)
