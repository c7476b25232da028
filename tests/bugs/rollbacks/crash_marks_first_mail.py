"""A sender crashes with unkeyed mail for an office that it has never met, and that once lost its disk, long before.

Nothing of that mail has left, so it must come unmarked, and a cancel must fail it for certain.
--control: the sender is stopped cleanly.
"""

import time

from rig.network import Network
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(relays=48)
    a, b, other = net.offices
    b.greet(other)
    b.wipe()
    b.greet(other)
    time.sleep(3)
    b.stop()
    a.restart()
    a.ready()
    ids = [a.send(b, b"first"), a.send(b, b"cancelled")]
    time.sleep(2)  # The note of the recipient's store is a write of its own.
    a.stop() if CONTROL else a.kill()
    a.start()
    a.ready()
    need(not a.message(ids[1])["exposure"], "it was keyed")
    a.json("DELETE", f"/v1/messages/{ids[1]}")
    b.start()
    entry = until(b.inbox, 60, "no mail")[0]
    a.await_state(ids[1], "failed")
    doubts = entry["redelivered"], a.message(ids[1]).get("maybe_delivered", False)
    if any(doubts):
        return f"mail that never left has (redelivered, maybe_delivered) = {doubts}"


run(test)
