"""No deadline passes early, "whatever clocks, pauses and jammers do" (docs/promises.md). Linux measures a laptop's
sleep by its hardware clock. That clock jumps three hours ahead during a short sleep, as when another system writes
local time to it. Mail with a deadline of two hours waits for an office that is off. The relays' clocks are right.

--control: the sleep is measured rightly.
"""

import signal
import time

from rig.times import HOUR, World
from rig.verdict import CONTROL, run, within


def test():
    net = World(offices=2)
    laptop, hq = net.offices
    hq.greet(laptop)
    hq.stop()
    began, id = time.monotonic(), laptop.send(hq, b"a note", "&deadline_s=7200")
    time.sleep(5)
    laptop.signal(signal.SIGSTOP)
    if not CONTROL:
        net.skew(laptop, 3 * HOUR)
        net.add_uptime(laptop, 3 * HOUR)
    time.sleep(5)
    laptop.signal(signal.SIGCONT)
    time.sleep(10)
    hq.start()
    within(lambda: laptop.state(id) in ("delivered", "failed"), 60)
    if laptop.state(id) != "delivered":
        return f"mail with a deadline of two hours reads {laptop.fate(id)} after {time.monotonic() - began:.0f} s"


run(test)
