"""A laptop's hardware clock adds nine days to a short sleep, and it accepts a note before its link is back. A true
sleep of nine days would look the same to it. Once it has a link, both ends must have the right date, also for a note
that it cancelled meanwhile.

--control: the sleep is measured rightly.
"""

from signal import SIGCONT, SIGSTOP

from rig.times import DAY, World, seconds_of
from rig.verdict import CONTROL, run, until


def test():
    net = World(offices=2)
    laptop, hq = net.offices
    hq.greet(laptop)
    net.signal_relays(SIGSTOP)
    laptop.signal(SIGSTOP)
    net.add_uptime(laptop, 0 if CONTROL else 9 * DAY)
    laptop.signal(SIGCONT)
    id, accepted = laptop.send(hq, b"a note"), net.now()
    cancelled = laptop.send(hq, b"a mistake")
    laptop.json("DELETE", f"/v1/messages/{cancelled}")
    net.signal_relays(SIGCONT)
    (entry,) = until(hq.inbox, 120, "the note does not arrive")
    if abs(error := seconds_of(entry["sent_at"]) - accepted) > 60:
        return f"the recipient's `sent_at` is out by {error:.0f} s"
    for each in (id, cancelled):
        if abs(error := laptop.message(each)["accepted_at"] - accepted) > 60:
            return f"`accepted_at` is out by {error:.0f} s"


run(test)
