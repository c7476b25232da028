"""Promise: "Once only the reserve is left, only urgent mail moves" (docs/operations.md).

An office whose monthly budget is spent rejects 100 ordinary notes of its inbox, one by one. It sends no urgent mail,
so that must not cost it more than its whole reserve of 1 MiB.

--control: it collects them.
"""

import time

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, say, until


def test():
    a, b = Network(2, 48).offices
    b.greet(a)
    ids = a.batch(b, [({}, b"a form")] * 100)
    a.await_state(ids[-1], "delivered")
    b.restart("monthly_budget_mb = 2", "monthly_reserve_mb = 1")
    b.ready()
    note = b.send(a, b"a note")
    until(lambda: b.fate(note) == ("waiting", "budget_spent"), 30, "the budget is not spent")
    before = b.metric("sent_bytes_total")
    for id in ids:
        b.json("POST", "/v1/collect", {"ids": [id]} | ({} if CONTROL else {"rejected": "no"}))
        time.sleep(0.2)  # The reader's work on the next.
    spent = (b.metric("sent_bytes_total") - before) / MIB
    say(f"{spent:.2f} MiB")
    if spent > 1:
        return f"with its budget spent, an office sent {spent:.1f} MiB to reject {len(ids)} ordinary notes"


run(test)
