"""Accepted mail is delivered "or reported failed" (README), and Sent shows what became of a letter (docs/page.md). A
letter waits for an office that is off. Its writer shuts the laptop down and goes on leave for 31 days. All clocks are
right.

--control: the leave lasts 29 days.
"""

import time

from rig.mail import draft, items, send_draft
from rig.times import DAY, World
from rig.verdict import CONTROL, need, run, say, until


def test():
    net = World(offices=2)
    laptop, hq = net.offices
    hq.greet(laptop)
    hq.stop()
    letter = draft(laptop, [hq], "my handover notes", [b"the only copy"])
    need(send_draft(laptop, letter)[0] == 204, "the letter was refused")
    time.sleep(3)
    need(any(item["id"] == letter for item in items(laptop, "sent")), "Sent does not list it")
    laptop.stop()
    net.go_on((29 if CONTROL else 31) * DAY)
    hq.start()
    laptop.start()
    until(lambda: len(laptop.get("/v1/messages?state=failed")["messages"]) == 2, 60, "the letter has not failed")
    time.sleep(5)
    say(laptop.json("GET", "/v1/mail?folder=sent"))
    shown = [item for folder in ("sent", "drafts", "removed") for item in items(laptop, folder)]
    if not any(item["failed"] for item in shown):
        return f"the letter has failed, and the page has {len(shown)} items, none of them failed"


run(test)
