"""No deadline passes early, "whatever clocks, pauses and jammers do" (docs/promises.md), and a repeat under its key
gives the same id "until 24 hours after the message is collected" (docs/api.md). The host of two of three members is
suspended for a weekend, and the third stays on. The two wake and serve. The third is heard again some seconds later.

--control: the third is there as they wake.
--real: no time is skipped. The suspend lasts 100 s, and the deadline is 90 s.
"""

import signal
import sys
import time

from rig.times import HOUR, World, seconds_of
from rig.verdict import CONTROL, need, run, say, until, within

REAL = "--real" in sys.argv
SLEEP_S, SKIPPED_S, DEADLINE_S = (100, 0, 90) if REAL else (15, 62 * HOUR, 48 * HOUR)


def test():
    net = World(offices=3, members=3)
    office, near, away = net.offices
    *sleepers, third = net.members
    near.greet(office)
    away.stop()
    for member in sleepers:
        member.signal(signal.SIGSTOP)
    time.sleep(SLEEP_S)
    # A suspend stops the monotonic clock, and no other.
    for member in sleepers:
        net.add_monotonic(member, -SLEEP_S)
    net.add_monotonic(third, SKIPPED_S)
    net.go_on(SKIPPED_S)
    time.sleep(3)
    CONTROL or third.signal(signal.SIGSTOP)
    for member in sleepers:
        member.signal(signal.SIGCONT)

    woke = time.monotonic()
    until(office.serves, 60, "the two do not serve")
    office.ready()
    first = office.insist(near, b"pay 100")
    need(near.take(1, 60), "the order did not arrive")
    office.await_state(first, "collected")
    began, note = time.monotonic(), office.insist(away, b"a note", f"&deadline_s={DEADLINE_S}")
    say(f"the third is back {began - woke:.0f} s after the others")
    third.signal(signal.SIGCONT)

    wrong = []
    if within(lambda: office.state(note) in ("overdue", "failed"), 20):
        wrong += [
            f"mail with a deadline of {DEADLINE_S} s reads {office.fate(note)} after {time.monotonic() - began:.0f} s"
        ]
    near.insist(office, b"an answer")
    error = seconds_of(until(office.inbox, 60, "no answer")[0]["received_at"]) - net.now()
    if error > 60:
        wrong += [f"`received_at` is {error:.0f} s ahead"]
    if office.insist(near, b"pay 100") != first:
        wrong += [f"a repeat under its key got a new id, and {near.take(1, 30)[0][1]} came again"]
    return "; ".join(wrong)


run(test)
