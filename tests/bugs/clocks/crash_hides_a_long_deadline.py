# Expected to fail: arrived a day after its deadline
"""An office that has its link accepts mail with the default deadline, crashes at once, and is off for 8 days. It could
have asked its relays for the time before it answered.

--control: the deadline is 6 days, for which it does ask.
"""

import time

from rig.clocks import Calendar
from rig.verdict import CONTROL, run, until


def test():
    net = Calendar(offices=2)
    a, b = net.offices
    b.stop()
    a.restart()
    a.ready()
    time.sleep(10)  # The pings of its start would date the mail.
    id = a.send(b, b"good for a week", f"&deadline_s={6 * 86400}" * CONTROL)
    a.kill()
    net.set_day(8)
    time.sleep(3)
    b.start()
    a.start()
    until(lambda: a.state(id) in ("delivered", "failed"), 60, "it did not settle")
    if b.inbox():
        return "the mail arrived a day after its deadline"


run(test)
