"""An office whose monthly budget is spent rejects an ordinary note. Its sender must hear of that.

--control: it has no budget.
"""

from rig.network import Network
from rig.verdict import CONTROL, run, until, within


def test():
    a, b = Network(2, 48).offices
    id = a.send(b, b"a form")
    a.await_state(id, "delivered")
    if not CONTROL:
        for _ in range(2):
            b.await_state(b.send(a, bytes(500_000)), "delivered")
        b.restart("monthly_budget_mb = 2", "monthly_reserve_mb = 1")
        b.ready()
        note = b.send(a, b"a note")
        until(lambda: b.fate(note) == ("waiting", "budget_spent"), 30, "the budget is not spent")
    b.json("POST", "/v1/collect", {"ids": [id], "rejected": "no"})
    if not within(lambda: a.state(id) == "rejected", 20):
        return f"a rejected note reads {a.state(id)}"


run(test)
