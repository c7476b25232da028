"""The staff page keeps a sent letter for 30 days, and a removed one for an hour (docs/page.md). A laptop with a dead
clock battery boots at 2010-01-01. Its user sends a letter, of which the full outbox takes only the text, and removes a
received note by mistake. Then NTP sets the clock right.

--control: the clock is right from the start.
"""

import os
import time

from rig.mail import deliver, draft, items, send_draft
from rig.office import MIB
from rig.times import World
from rig.verdict import CONTROL, need, run, say, until, within


def test():
    net = World(offices=2)
    laptop, hq = net.offices
    laptop.stop()
    laptop.configure("outbox_mb = 64")
    if not CONTROL:
        net.set_clock(laptop, "2010-01-01T00:00:00Z")
    laptop.start()
    laptop.greet(hq)
    note = deliver(hq, laptop, b"removed by mistake")
    hq.stop()
    laptop.send(hq, os.urandom(8 * MIB))
    letter = draft(laptop, [hq], "the photos are attached", [os.urandom(13 * MIB)])
    need(send_draft(laptop, letter)[0] == 507, "the outbox took all of the letter")
    (item,) = until(lambda: items(laptop, "inbox"), 10, "the page does not list the note")
    say(item, items(laptop, "sent"))
    laptop.json("PATCH", "/v1/mail", {"ids": [item["id"]], "removed": True})
    need(items(laptop, "removed"), "the note was not removed")
    net.skew(laptop, 0)
    began = time.monotonic()

    def gone():
        kept = {"the letter and its unsent file": laptop.get(f"/v1/mail/{letter}"), "the removed note": laptop.inbox()}
        return [what for what, is_kept in kept.items() if not is_kept]

    if within(gone, 75, 1):
        time.sleep(2)
        hq.start()
        within(lambda: hq.state(note) != "delivered", 20)
        say(items(laptop, "sent"), hq.inbox())
        return (
            f"{gone()} were erased within {time.monotonic() - began:.0f} s, and the note's sender reads {hq.fate(note)}"
        )


run(test)
