"""An office is off for three days, in which its clock stands still, and accepts mail before it reaches a relay.

--control: no day passes.
"""

import time

from rig.clocks import Calendar
from rig.dates import error_of_date
from rig.verdict import CONTROL, run


def test():
    net = Calendar(offices=2)
    a, b = net.offices
    b.greet(a)
    a.stop()
    days = 0 if CONTROL else 3
    net.set_day(days)
    time.sleep(3)
    early = days * 86400 - error_of_date(net, a, b)
    if abs(early) > 600:
        return f"`sent_at` is early by {early:.0f} s"
    if b.inbox()[-1]["sent_at_is_estimate"] == CONTROL:
        return f"`sent_at_is_estimate` is {CONTROL}"


run(test)
