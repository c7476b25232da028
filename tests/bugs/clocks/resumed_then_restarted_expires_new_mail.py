"""An office's virtual machine is resumed after 8 days, and has no link yet. It accepts mail with the default deadline,
and is stopped cleanly. At its next start, seconds later and with a link, that mail must leave (P26).

--control: the link returns with no restart.
"""

import signal
import time

from rig.clocks import Calendar
from rig.lines import cut, fit_line, mend
from rig.verdict import CONTROL, run, within


def test():
    net = Calendar(offices=2)
    a, b = net.offices
    fit_line(a)
    a.restart()
    b.greet(a)
    cut(net)
    a.signal(signal.SIGSTOP)
    net.set_day(8)
    time.sleep(3)
    a.signal(signal.SIGCONT)
    time.sleep(10)
    id = a.send(b, b"written today, with the default deadline of 7 days")
    if not CONTROL:
        a.stop()
    mend()
    if not CONTROL:
        a.start()
    within(lambda: a.state(id) in ("failed", "delivered"), 90)
    if a.state(id) != "delivered":
        return f"a message of today, with a deadline of 7 days, reads {a.fate(id)}"


run(test)
