"""A file of 32 MiB only just fits its recipient, and has begun. Another comes while the disk is short
for a while, as it is whenever many shares are arriving.

--control: it is never short.
"""

from contextlib import nullcontext

from rig.disks import filled_for_a_while, own_disk
from rig.files import File, speed_up, stopped_halfway
from rig.network import Network
from rig.verdict import CONTROL, run, until


def test():
    net = Network(3, 48)
    net.ready()
    a, b, c = net.offices
    own_disk(b, 128 + 52)
    first = stopped_halfway(a, b, 32, 4)
    with nullcontext() if CONTROL else filled_for_a_while(b, 128 + 24):
        rival = File(c, b, 32)
        judged = [("delivered", None), ("waiting", "recipient_full")]
        until(lambda: rival.fate() in judged, 120, "the other file did not come")
    speed_up(a)
    if not first.arrives(240):
        return f"the room is back, and the first file reads {first.fate()}"


run(test)
