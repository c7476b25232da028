"""A large file fails halfway, at its deadline. Its copy must go with no cancel (P32), its recipient must list nothing,
and the same `send` must then begin afresh (P30).

--control: it has the time.
"""

import os

from rig.files import has_whole, outbox_mib, slow_down, speed_up
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(offices=2, relays=48)
    (a, b), path = net.offices, net.home / "file"
    path.write_bytes(os.urandom(60 * MIB))
    send = ["send", "--to", b.name, "--wait", "--deadline", 200 if CONTROL else 20, path]
    if not CONTROL:
        slow_down(a)
        need(a.cli(*send, show=True).returncode == 4, "it has not failed")
        if not within(lambda: outbox_mib(a) == 0, 20) or b.inbox():
            return f"{outbox_mib(a)} MiB stay in the outbox, and the recipient lists {b.inbox()}"
        speed_up(a)

    def is_settled():
        """A busy machine may miss the deadline again, but only with a new message."""
        earlier = [it["id"] for it in a.get("/v1/messages")["messages"]]
        again = a.cli(*send, show=True)
        return (again.returncode != 4 or again.out in earlier) and again

    again = within(is_settled, 200)
    if not again or again.returncode or len(b.inbox()) != 1 or not has_whole(b, again.out, path.read_bytes()):
        return "the same `send` does not deliver it"


run(test)
