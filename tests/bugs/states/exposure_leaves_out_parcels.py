"""`exposure` must count every sharing of a message, also those of the parcels which took it to a mailbox. So it must
for a note and for a file of two pieces: while they are held, once they are packed into the history, and after a
restart.

--control: their recipient is on, so they go directly.
"""

import os
from collections import Counter

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, within

BLOCK = 128  # So many messages are packed together.


def figures(exposure):
    return exposure["z"], exposure["k"], exposure["worst_coalition"]


def fault(sender, ids, mailbox):
    """Holds the messages' exposures against the audit. Parcels are what goes to the mailbox."""
    ledgers = sender.json("GET", "/v1/audit?limit=1000")["ledgers"]
    parcels = Counter(figures(it["exposure"]) for it in ledgers if it["to"] == mailbox.name)
    for id in ids:
        exposure = sender.message(id)["exposure"] or {}
        counted = Counter({figures(it): it["count"] for it in exposure.get("sharings", [])})
        direct = [it for it in ledgers if id in (it["id"], it.get("piece_of"))]
        sealed = exposure.get("sealed", 0)
        if (sealed == 0) != CONTROL or not CONTROL and sealed < ids[id]:
            return f"the exposure leaves out its parcels: it counts {sealed} of {ids[id]}"
        if counted.total() != sealed + sum(1 + len(it.get("rescues", [])) for it in direct):
            return f"the exposure counts {counted.total()} sharings, of which {sealed} are sealed"
        if counted - Counter(figures(it["exposure"]) for it in direct) - parcels and not CONTROL:
            return f"the exposure has figures that no ledger has: {counted}"


def test():
    sender, recipient, mailbox = Network(3, 48).offices
    if not CONTROL:
        recipient.use_mailbox(mailbox, sender)
    ids = {sender.send(recipient, b"a report"): 1, sender.send(recipient, os.urandom(9 * MIB)): 2}
    for id in ids:
        need(within(lambda id=id: sender.state(id) == ("delivered" if CONTROL else "held"), 120), "it has not left")
    if found := fault(sender, ids, mailbox):
        return f"while it is held, {found}"
    if not CONTROL:
        recipient.start()
    later = sender.batch(recipient, [({}, b"x")] * BLOCK)
    need(len(recipient.take(len(ids) + BLOCK, 120)) == len(ids) + BLOCK, "not delivered")
    sender.await_collected([*ids, *later])
    sender.restart()
    if found := fault(sender, ids, mailbox):
        return f"once it is collected, {found}"


run(test)
