"""No deadline passes early, "whatever clocks, pauses and jammers do" (docs/promises.md). A laptop's hardware clock adds
7 s to each of three short sleeps, too little for a turn to seem late. A note waits for an office that is off.

--control: the sleeps are measured rightly.
"""

import time

from rig.times import World
from rig.verdict import CONTROL, need, run, within

SECONDS = 30


def test():
    net = World(offices=2)
    laptop, hq = net.offices
    hq.stop()
    began, id = time.monotonic(), laptop.send(hq, b"a note", f"&deadline_s={SECONDS}")
    for _ in range(3):
        time.sleep(3)
        net.add_uptime(laptop, 0 if CONTROL else 7)
    need(within(lambda: laptop.state(id) in ("overdue", "failed"), 120), "the deadline never passes")
    if (after := time.monotonic() - began) < SECONDS - 1:
        return f"a deadline of {SECONDS} s passed after {after:.0f} s"


run(test)
