"""Dates go by network time (docs/internals/relays.md), and the promises hold "when clocks are wrong". An office whose
own clock is a year ahead has heard the time, and dates mail rightly. It is stopped for 15 s, in which a note comes.

Its line has a round trip of 200 ms.

--control: it is stopped for 3 s.
"""

import time
from signal import SIGCONT, SIGSTOP

from rig.proxy import far_proxy
from rig.times import DAY, World, seconds_of
from rig.verdict import CONTROL, need, run, until


def test():
    net = World(offices=2)
    hq, laptop = net.offices
    net.skew(laptop, 365 * DAY)
    laptop.restart(far_proxy(7599, 0.1))
    laptop.greet(hq)

    def error():
        (entry,) = until(laptop.inbox, 60, "a note does not arrive")
        laptop.drain()
        return seconds_of(entry["received_at"]) - net.now()

    hq.send(laptop, b"before")
    need(abs(error()) < 60, "it misdates mail with no stop")
    for _ in range(1 if CONTROL else 3):
        laptop.signal(SIGSTOP)
        hq.send(laptop, b"meanwhile")
        time.sleep(3 if CONTROL else 15)
        laptop.signal(SIGCONT)
        if abs(wrong := error()) > 600:
            return f"after a stop of 15 s, `received_at` is {wrong / DAY:.0f} days ahead"
        laptop.greet(hq)


run(test)
