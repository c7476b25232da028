"""With a mailbox, "mail arrives in the recipient's next shift" (docs/mailboxes.md). A laptop writes to its country's
office on each of 130 days, and is shut down each night. Then it writes again to a clinic, to which it last wrote before
all that. The clinic is on once a week, and never together with the laptop. There is no fault.

--control: 120 days.
"""

import sys
import time

from rig.times import DAY, World
from rig.verdict import CONTROL, run, say, until, within

WEEKS = int(sys.argv[sys.argv.index("--weeks") + 1]) if "--weeks" in sys.argv else 2


def test():
    net = World(offices=3)
    laptop, clinic, country = net.offices
    clinic.use_mailbox(country, laptop)
    for day in range(120 if CONTROL else 130):
        laptop.stop()
        laptop.start()
        laptop.insist(country, f"the report of day {day}".encode())
    laptop.ready()
    until(lambda: country.drain() is None or not laptop.metric("outbox_messages"), 60, "the reports did not arrive")
    laptop.stop()
    say("the reports have been collected")
    ids, arrived = [], []
    for week in range(WEEKS):
        laptop.start()
        laptop.ready()
        ids.append(laptop.send(clinic, f"the order of week {week}".encode()))
        laptop.await_state(ids[-1], "held")
        time.sleep(10)
        laptop.stop()
        net.go_on(4 * DAY)
        clinic.start()
        clinic.ready()
        within(lambda: arrived.extend(clinic.drain()) or ids[-1] in arrived, 32)
        time.sleep(3)
        clinic.stop()
        say(f"in week {week} the clinic has {len(arrived)} of {len(ids)}")
        net.go_on(DAY)
        laptop.start()
        laptop.ready()
        time.sleep(15)
        say([laptop.fate(id) for id in ids])
        fates = [laptop.fate(id) for id in ids]
        laptop.stop()
        net.go_on(2 * DAY)
    if arrived != ids:
        return f"in {WEEKS} weekly shifts the clinic got {len(arrived)} of {len(ids)} held messages, which read {fates}"


run(test)
