"""Mail with a deadline of 60 s is sealed at once, but its mailbox is down for 45 s. It is then `held`, and its sender
is switched off. The recipient comes on 20 s after the deadline, and gets it: the wait for the mailbox is added to the
deadline (P26, K20).

--control: the mailbox is not down.
"""

import time

from rig.network import Network
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(offices=3, relays=48)
    a, b, box = net.offices
    b.use_mailbox(box, a)
    if not CONTROL:
        box.stop()
    late, began = a.send(b, b"good for a minute", "&deadline_s=60"), time.monotonic()
    last = a.send(b, b"good for a week")
    if not CONTROL:
        time.sleep(45)
        box.start()
    a.await_state(last, "held")
    need(a.state(late) == "held", "it was not held")
    a.stop()
    time.sleep(began + 80 - time.monotonic())
    b.start()

    def ids():
        return [it["id"] for it in b.inbox()]

    until(lambda: last in ids(), 60, "the last message did not arrive")
    if late in ids():
        return f"held mail arrived {time.monotonic() - began - 60:.0f} s after its deadline"


run(test)
