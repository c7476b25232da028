"""A held message is cancelled, and its tombstone reaches the mailbox long before the recipient comes on. The recipient
fetches the tombstone first, as documented, but keeps it only in memory while the mail before it is still arriving. Its
shift ends (SIGTERM) part-way through. In its next shift the cancelled message arrives (P120).

--control: one long shift.
"""

import os
import time

from rig.network import Network
from rig.verdict import CONTROL, need, run, say, until


def test():
    net = Network(offices=3, relays=48)
    a, b, box = net.offices
    b.use_mailbox(box, a)
    b.configure("downlink_kbit_s = 8000")
    before = [a.send(b, os.urandom(300_000)) for _ in range(10)]
    wrong, last = a.send(b, b"sent by mistake"), a.send(b, b"last")
    a.await_state(last, "held")
    need(a.json("DELETE", f"/v1/messages/{wrong}")["state"] == "overdue", "the cancel did not give `overdue`")
    time.sleep(10)
    a.stop()
    b.start()
    until(b.inbox, 60, "fetching did not begin")
    if not CONTROL:
        time.sleep(1)
        need(len(b.inbox()) < len(before), "the fetch was too quick")
        b.restart()

    def ids():
        return [it["id"] for it in b.inbox()]

    until(lambda: last in ids(), 120, "the last message did not arrive")
    say(len(ids()), "arrived")
    if wrong in ids():
        return "a held message that was cancelled before its recipient came on was delivered"


run(test)
