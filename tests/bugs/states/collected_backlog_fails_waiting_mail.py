"""Past 4,096 queues with uncollected mail, "New queues wait", and the cure is "Collect that sender's mail"
(docs/limits.md).

Trigger: three more starts of the sender have queued notes by then. The recipient collects all that it gets.
Control: the backlog is in 2,400 queues, so the limit is not reached.
"""

import time
from collections import Counter

from rig.network import Network
from rig.strain import MOST_QUEUES, leave_uncollected, notes_on_all_channels
from rig.verdict import CONTROL, run, say


def test():
    net = Network(offices=2, relays=48)
    net.ready()
    field, hub = net.offices
    leave_uncollected(field, hub, 2400 if CONTROL else MOST_QUEUES - 200)
    for _ in range(4):
        notes_on_all_channels(field, hub)
        time.sleep(3)
        field.restart()
        field.ready()
    end = time.monotonic() + 100
    while field.metric("outbox_messages") and time.monotonic() < end:
        hub.drain()
        time.sleep(0.2)
    sent = field.get("/v1/messages")["messages"]
    fates = Counter((it["state"], it["reason"], it.get("maybe_delivered", False)) for it in sent)
    say(dict(fates))
    if missing := sum(count for (state, *_), count in fates.items() if state != "collected"):
        return f"with no fault, {missing} notes never come: {dict(fates)}"


run(test)
