# Expected to fail: are kept after a cancel
"""A program hands over one piece of three, and stops for good. A cancel must free its spare, which nobody can collect.

--control: the recipient discards it.
"""

import os

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, within

PIECE = f"application/vnd.splitmesh.piece; file={'0' * 32}; index=0; size={12 * MIB}; sha256={'0' * 64}"


def test():
    a, b = Network(offices=2).offices
    id = a.send(b, os.urandom(4 * MIB), headers={"Content-Type": PIECE})
    a.await_state(id, "delivered")
    if CONTROL:
        b.cli("recv", "--discard", id)
    a.cli("cancel", id)
    if not within(lambda: a.get("/v1/status")["store"]["outbox_bytes"] == 0, 10):
        return "the pieces that an interrupted send left are kept after a cancel"


run(test)
