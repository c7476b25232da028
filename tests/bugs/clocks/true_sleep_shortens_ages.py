"""Running time leaves sleep out, but dates and `after_ms` must count it. A laptop sleeps for two days, and measures
that rightly. It accepts a note before its link is back, and a report from before is then collected.

--control: it does not sleep.
"""

import time
from signal import SIGCONT, SIGSTOP

from rig.times import DAY, World
from rig.verdict import CONTROL, run


def test():
    net = World(offices=2)
    hq, laptop = net.offices
    hq.greet(laptop)
    report = laptop.send(hq, b"a report")
    laptop.await_state(report, "delivered")
    sleep = 0 if CONTROL else 2 * DAY
    net.signal_relays(SIGSTOP)
    laptop.signal(SIGSTOP)
    net.go_on(sleep)
    laptop.signal(SIGCONT)
    time.sleep(2)
    note = laptop.send(hq, b"a note")
    if abs(early := net.now() - laptop.message(note)["accepted_at"]) > 60:
        return f"the note's `accepted_at` is early by {early:.0f} s"
    net.signal_relays(SIGCONT)
    laptop.await_state(note, "delivered")
    hq.collect(report)
    laptop.await_state(report, "collected")
    for id, step, age in (report, "collected", sleep), (note, "delivered", 0):
        if abs((told := laptop.message(id)["after_ms"][step] / 1000) - age) > 200:
            return f"`after_ms.{step}` is {told:.0f} s, for mail that is {age} s old"


run(test)
