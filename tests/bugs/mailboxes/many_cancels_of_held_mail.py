"""Of 200 held messages, every second one is cancelled while the recipient is off. No fault. The recipient keeps only
64 tombstones, and drops the rest, so that cancelled mail arrives (P120).

--control: 60 are cancelled.   --newest-first: a run of 100 is cancelled one by one, as a list of sent mail shows them.
"""

import sys
import time

from rig.network import Network
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(offices=3, relays=48)
    a, b, box = net.offices
    b.use_mailbox(box, a)
    sent = [a.send(b, b"note %d" % n) for n in range(201)]
    a.await_state(sent[-1], "held")
    count = 60 if CONTROL else 100
    cancelled = sent[count:0:-1] if "--newest-first" in sys.argv else sent[1::2][:count]
    for id in cancelled:
        need(a.json("DELETE", f"/v1/messages/{id}")["state"] == "overdue", "a cancel did not give `overdue`")
        time.sleep(0.05)
    time.sleep(10)
    a.stop()
    b.start()

    def ids():
        return {it["id"] for it in b.inbox("?limit=1000")}

    until(lambda: sent[-1] in ids(), 90, "the last message did not arrive")
    if came := ids() & set(cancelled):
        return f"{len(came)} of {count} held messages that were cancelled before their recipient came on were delivered"


run(test)
