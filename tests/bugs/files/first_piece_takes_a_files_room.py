"""A file of 32 MiB only just fits its recipient, and has begun. Another's first piece comes while the disk is short
for a while, as it is whenever many shares are arriving.

--control: it is never short.
"""

from contextlib import nullcontext

from rig.disks import filled_for_a_while, own_disk
from rig.network import Network
from rig.pieces import File
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(3, 48)
    net.ready()
    a, b, c = net.offices
    own_disk(b, 128 + 64)
    first, second = File(a, b, 8), File(c, b, 8)
    a.await_state(first.send(0), "delivered")
    with nullcontext() if CONTROL else filled_for_a_while(b, 128 + 24):
        rival = second.send(0)
        judged = [("delivered", None), ("waiting", "recipient_full")]
        until(lambda: c.fate(rival) in judged, 120, "the other file's piece did not come")
    rest = [first.send(index) for index in range(1, 8)]
    if not within(lambda: a.state(rest[-1]) == "delivered", 240):
        return f"the room is back, and the first file's other pieces read {a.fates(rest)}"


run(test)
