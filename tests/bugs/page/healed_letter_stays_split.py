"""The page is opened while the labels of a letter's file are damaged. It is fetched again, but the page never joins it
to its letter: the file cannot be saved, and the letter says that the rest is on its way. Control: the page is
opened after the healing.
"""

import os
import time

from rig.disks import written_by
from rig.mail import draft, items, send_draft
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=2)
    net.ready()
    a, b = net.offices
    letter = draft(a, [b], "See the survey.", [os.urandom(9 * MIB)])
    _, _, last = written_by(b, lambda: (send_draft(a, letter), until(lambda: len(b.inbox()) == 2, 60, "not delivered")))
    time.sleep(1)
    # 64 KiB of garbage where the file ends, with its labels.
    with open(b.data / "bodies", "r+b") as file:
        os.pwrite(file.fileno(), os.urandom(64 << 10), last - (32 << 10))
    a.stop()
    if not CONTROL:
        print("while damaged:", [(it["subject"], it["damaged"]) for it in items(b, "inbox")])
    need(any(it["damaged"] and it["subject"] is None for it in b.inbox()), "no labels were hit")
    a.start()
    until(lambda: b.call("GET", f"/v1/inbox/{b.inbox()[-1]['id']}")[0] == 200, 90, "not healed")

    def is_whole():
        return [it["incomplete"] for it in items(b, "inbox")] == [False]

    if not within(is_whole, 20):
        listed = [(it["subject"], it["incomplete"]) for it in items(b, "inbox")]
        return f"the office has the whole file, and the page lists (subject, incomplete): {listed}"


run(test)
