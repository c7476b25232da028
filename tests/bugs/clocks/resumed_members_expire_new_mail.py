"""The machine of three members is suspended for 8 days, and one of them is restarted on waking. Mail that they accept
meanwhile must not fail for its deadline of 7 days.

--control: no time passes.
"""

import signal
import time

from rig.clocks import Calendar
from rig.verdict import CONTROL, run


def test():
    net = Calendar(offices=2, members=3)
    a, b = net.offices
    b.greet(a)
    b.stop()
    for member in net.members:
        member.signal(signal.SIGSTOP)
    net.set_day(0 if CONTROL else 8)
    time.sleep(3)
    for member in net.members:
        member.signal(signal.SIGCONT)
    ids = []
    for number in range(100):
        if number == 3:
            net.members[2].kill()
            net.members[2].launch()
        ids.append(a.insist("office-2", b"new"))
        time.sleep(0.2)
    time.sleep(40)
    fates = a.fates(ids)
    if any(reason == "deadline" for _, reason in fates):
        return f"new mail reads {fates}"


run(test)
