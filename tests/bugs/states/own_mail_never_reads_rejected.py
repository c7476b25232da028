# Expected to fail: mail that an office sent to itself and rejected still reads
"""Promise: `rejected` is "That program turned it down", and the sender's copy is then erased (docs/api.md).

One program of an office sends a form to another program of the same office, which rejects it. There is no fault.

--control: the form comes from another office.
"""

from rig.network import Network
from rig.verdict import CONTROL, run, within


def test():
    net = Network(2, 48)
    net.ready()
    office, other = net.offices
    sender = other if CONTROL else office
    id = sender.send(office, b"a form")
    sender.await_state(id, "delivered")
    office.json("POST", "/v1/collect", {"ids": [id], "rejected": "no"})

    def is_heard():
        return sender.fate(id) == ("rejected", "no")

    if within(is_heard, 10):
        return None
    # A start tells all rejections again.
    office.restart()
    office.ready()
    if not within(is_heard, 15):
        kept = sender.metric("outbox_messages")
        return f"mail that an office sent to itself and rejected still reads {sender.fate(id)}, with {kept:.0f} kept"


run(test)
