"""Damage hits the labels of a letter's file, so the page lists it as a blank item. A clerk removes that.
It heals and rejoins its letter: the letter is whole in the Inbox, and Removed is empty. An hour later the sweep erases
the file from the letter. --control: the clerk does not remove the blank item.
"""

import os
import time

from rig.disks import written_by
from rig.mail import draft, items, send_draft
from rig.office import MIB
from rig.page_timers import serve
from rig.times import World
from rig.verdict import CONTROL, need, run, say, until


def test():
    net = World(2)
    a, b = net.offices
    letter = draft(a, [b], "See the survey.", [os.urandom(9 * MIB)])
    _, _, last = written_by(b, lambda: (send_draft(a, letter), until(lambda: len(b.inbox()) == 2, 60, "undelivered")))
    time.sleep(1)
    a.stop()
    with open(b.data / "bodies", "r+b") as file:
        os.pwrite(file.fileno(), os.urandom(64 << 10), last - (32 << 10))

    def shown(folder):
        return [(it["subject"], "incomplete" if it["incomplete"] else "whole") for it in items(b, folder)]

    blank = need([it for it in items(b, "inbox") if it["damaged"] and not it["subject"]], "no labels were hit")
    say("while damaged:", shown("inbox"))
    if not CONTROL:
        seen = {it["id"]: {"level": it["level"], "removed": False} for it in blank}
        b.json("PATCH", "/v1/mail", {"ids": list(seen), "seen": seen, "removed": True})
    a.start()
    until(lambda: b.call("GET", f"/v1/inbox/{b.inbox()[-1]['id']}")[0] == 200, 90, "not healed")
    until(lambda: shown("inbox") == [("Report", "whole")], 20, "not joined")
    say("healed: Inbox", shown("inbox"), "Removed", shown("removed"))
    serve(net, b, 80)
    if len(b.inbox()) < 2:
        time.sleep(3)
        there = [it["state"] for it in a.json("GET", "/v1/messages")["messages"]]
        return f"an hour later the Inbox has {shown('inbox')}, for good; the sender's messages read {there}"


run(test)
