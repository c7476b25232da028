"""Dates go by network time (docs/internals/relays.md), and the promises hold "when clocks are wrong".

A note comes while a laptop sleeps, and its hardware clock adds nine days to that sleep. Its line has a round trip of
200 ms, so it usually stores the note before the relays have told it the time.

--control: the sleep is measured rightly.
"""

import time
from signal import SIGCONT, SIGSTOP

from rig.proxy import far_proxy
from rig.times import DAY, World, seconds_of
from rig.verdict import CONTROL, run, until


def test():
    net = World(offices=2)
    hq, laptop = net.offices
    laptop.restart(far_proxy(7599, 0.1))
    laptop.greet(hq)

    laptop.signal(SIGSTOP)
    hq.send(laptop, b"meanwhile")
    time.sleep(1)
    if not CONTROL:
        net.skew(laptop, 9 * DAY)
        net.add_uptime(laptop, 9 * DAY)
    laptop.signal(SIGCONT)
    (entry,) = until(laptop.inbox, 120, "the note does not arrive")
    if (wrong := seconds_of(entry["received_at"]) - net.now()) > DAY:
        return f"`received_at` is {wrong / DAY:.0f} days ahead"


run(test)
