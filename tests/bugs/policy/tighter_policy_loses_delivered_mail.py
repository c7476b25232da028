"""The sender keeps a message until it is collected, and "sends it again if the recipient loses its disk"
(docs/promises.md).

Notes are delivered, and wait uncollected. The root then raises the policy by one spy, or with --merger says that two
operators have one owner. There is still a safe plan. The recipient then loses its disk. Every note must come again.

--control: the charter changes in a way that tightens nothing.
"""

import os
import sys

from rig.network import Network
from rig.secrecy import MERGER, MORE_SLOTS, ONE_MORE_SPY, change_charter
from rig.verdict import CONTROL, need, run, say, within


def test():
    net = Network(offices=2, relays=96)
    net.ready()
    a, b = net.offices
    ids = []
    for size in [100, 5_000, 50_000, 500_000] * 5:
        ids.append(a.send(b, os.urandom(size)))
        a.await_state(ids[-1], "delivered")

    change_charter(net, *MORE_SLOTS if CONTROL else MERGER if "--merger" in sys.argv else ONE_MORE_SPY)
    probe = a.send(b, b"there is a safe plan", "&channel=probe")
    a.await_state(probe, "delivered")
    need(a.fates(ids) == {("delivered", None): len(ids)}, f"the notes read {a.fates(ids)}")
    say("the sender keeps", a.get("/v1/status")["store"]["outbox_bytes"], "bytes")

    b.wipe()

    def missing():
        return set(ids) - {entry["id"] for entry in b.inbox()}

    within(lambda: all(a.fate(id)[1] for id in missing()), 60, 0.5)
    say("the note from after the change came again:", within(lambda: any(it["id"] == probe for it in b.inbox()), 10))
    if gone := missing():
        return f"{len(gone)} of {len(ids)} delivered notes do not come again, and read {a.fates(gone)}"


run(test)
