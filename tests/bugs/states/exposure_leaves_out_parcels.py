# Expected to fail: leaves out its parcel
"""`exposure` must count every sharing of a message, also that of the parcel which took it to a mailbox.

--control: its recipient is on, so it goes directly.
"""

from rig.network import Network
from rig.verdict import CONTROL, run


def test():
    sender, recipient, mailbox = Network(3, 48).offices
    if not CONTROL:
        recipient.use_mailbox(mailbox, sender)
    id = sender.send(recipient, b"a report")
    sender.await_state(id, "delivered" if CONTROL else "held")
    direct = sum(entry["id"] == id for entry in sender.json("GET", "/v1/audit")["ledgers"])
    counted = sum(alike["count"] for alike in (sender.message(id)["exposure"] or {}).get("sharings", []))
    if counted < direct + (not CONTROL):
        return f"the exposure of held mail leaves out its parcel: it counts {counted} sharings"


run(test)
