"""No crash and no lost disk: a sender writes on 300 streams in each of 15 starts to an office that is away and has a
mailbox. The recipient returns and collects everything. The sender must then say `collected` of it all (P22, P23,
P27).

The control has 8 starts, and so stays under the recipient's 4,096 cursors.
"""

import collections
import time

from rig.network import stopped_network
from rig.verdict import CONTROL, run, until, within


def test():
    net = stopped_network(offices=3)
    a, b, box = net.offices[0], net.offices[1], net.offices[2]
    b.configure(f'mailbox = "{box}"')
    net.start()
    time.sleep(3)
    b.stop()
    sent = []
    for _ in range(8 if CONTROL else 15):
        if a.is_dead():
            a.start()
        parts = [({"Channel": f"c{c}", "Priority": p}, b"x") for c in range(100) for p in ("urgent", "normal", "bulk")]
        sent += a.batch(b, parts)
        until(lambda: len(a.get("/v1/messages?state=held")["messages"]) == len(sent), 60, "not held", 0.3)
        a.stop()
    b.start()
    until(lambda: b.get("/v1/status")["store"]["inbox_messages"] >= min(len(sent), 4000), 60, "not fetched", 0.3)
    time.sleep(3)
    got, last = set(), [None, time.monotonic()]

    def step():
        ids = [m["id"] for m in b.inbox()]
        got.update(ids)
        b.collect(*ids)
        if a.is_dead():
            a.start()
        seen = len(got), a.get("/v1/status")["store"]["outbox_messages"]
        if seen != last[0]:
            last[:] = seen, time.monotonic()
        return seen[1] == 0 or time.monotonic() - last[1] > 20

    within(step, 90, 0.5)
    ends = collections.Counter(
        (m["state"], m["reason"]) for m in a.get("/v1/messages", timeout=60)["messages"] if m["id"] in got
    )
    print(len(got), "of", len(sent), "were collected. Of those, the sender says:", dict(ends))
    if wrong := len(got) - ends["collected", None]:
        return f"{wrong} messages that were collected read `failed` or `delivered` for good"


run(test)
