# Takes minutes.
"""An office at rest accepts a note every 3 s for one that is off. It crashes, and is off for 8 days. The notes that it
had had for over 30 s must fail.

--control: the deadline is 6 days, for which it asks the time before it answers.
"""

import time

from rig.clocks import Calendar
from rig.verdict import CONTROL, run, until


def test():
    net = Calendar(offices=2, relays=48)
    a, b = net.offices
    b.greet(a)
    b.stop()
    a.send(b, b"first")  # It leaves unasked, which puts the rest off.
    time.sleep(75)
    accepted_at = {}
    for _ in range(30):
        accepted_at[a.send(b, b"good for a week", f"&deadline_s={6 * 86400}" * CONTROL)] = time.monotonic()
        time.sleep(3)
    killed_at = time.monotonic()
    a.kill()
    net.set_day(8)
    time.sleep(3)
    net.start()
    until(lambda: all(a.state(id) in ("delivered", "failed") for id in accepted_at), 90, "the notes did not settle")
    ages = [killed_at - at for id, at in accepted_at.items() if a.state(id) == "delivered"]
    if (age := max(ages, default=0)) > 30:
        return f"mail from {age:.0f} s before the crash arrived a day after its deadline"


run(test)
