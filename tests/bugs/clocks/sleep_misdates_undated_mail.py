"""A laptop starts with no link, and accepts a note before and after a sleep of two days, which it measures rightly. It
hears the time only then. Each note's `sent_at` must be when it was accepted.

--control: it does not sleep.
"""

from signal import SIGCONT, SIGSTOP

from rig.times import DAY, World, seconds_of
from rig.verdict import CONTROL, run, until


def test():
    net = World(offices=2)
    hq, laptop = net.offices
    hq.greet(laptop)
    laptop.stop()
    net.signal_relays(SIGSTOP)
    laptop.start()
    dates = {laptop.insist(hq, b"before"): net.now()}
    laptop.signal(SIGSTOP)
    net.go_on(0 if CONTROL else 2 * DAY)
    laptop.signal(SIGCONT)
    dates[laptop.insist(hq, b"after")] = net.now()
    net.signal_relays(SIGCONT)
    until(lambda: len(hq.inbox()) == 2, 120, "the notes do not arrive")
    for entry in hq.inbox():
        if abs(error := seconds_of(entry["sent_at"]) - dates[entry["id"]]) > 60:
            return f"a note's `sent_at` is out by {error:.0f} s"


run(test)
