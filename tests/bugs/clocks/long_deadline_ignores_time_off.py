# Expected to fail: arrived a day after its deadline
"""Mail with the default deadline is accepted while the office's link is down. The office is then off for 8 days.

--control: it has its link when it accepts the mail.
"""

import signal
import time

from rig.clocks import Calendar
from rig.verdict import CONTROL, run, until


def test():
    net = Calendar(offices=2)
    a, b = net.offices
    a.stop()
    b.stop()
    if not CONTROL:
        net.signal_relays(signal.SIGSTOP)
    a.start()
    if CONTROL:
        a.ready()
    id = a.send(b, b"good for a week")
    a.stop()
    net.signal_relays(signal.SIGCONT)
    net.set_day(8)
    time.sleep(3)
    b.start()
    a.start()
    until(lambda: a.state(id) in ("delivered", "failed"), 60, "it did not settle")
    if b.inbox():
        return "the mail arrived a day after its deadline"


run(test)
