"""A message needs three of its sender's shifts to reach the mailbox. Its recipient has a shift each day too, in which
it renews its sealing key.

--control: all the shifts are on one day.
"""

import os
import time

from rig.clocks import Calendar
from rig.office import MIB
from rig.verdict import CONTROL, run, until


def test():
    net = Calendar(offices=3, relays=48)
    a, b, box = net.offices
    b.use_mailbox(box, a)
    a.restart("uplink_kbit_s = 2000")
    report = a.send(b, os.urandom(2 * MIB), f"&deadline_s={25 * 86400}")
    for shift in range(1, 6):
        until(lambda: a.state(report) == "held" or a.metric("sent_bytes_total") > 2.5 * MIB, 120, "nothing leaves")
        if a.state(report) == "held":
            return None
        a.stop()
        net.set_day(0 if CONTROL else 2 * shift)
        time.sleep(2)
        b.start()
        b.ready()
        time.sleep(3)
        b.stop()
        a.start()
    return "the message begins again in each shift, and is not held after five"


run(test)
