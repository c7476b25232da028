"""A file of 32 MiB only just fits its recipient, whose disk is short for a while as the end comes.

--control: it is never short.
"""

from contextlib import nullcontext

from rig.disks import filled_for_a_while, own_disk
from rig.files import speed_up, stopped_halfway
from rig.network import Network
from rig.verdict import CONTROL, run, until


def test():
    net = Network(2, 48)
    net.ready()
    a, b = net.offices
    own_disk(b, 128 + 52)
    file = stopped_halfway(a, b, 32, 16)
    with nullcontext() if CONTROL else filled_for_a_while(b, 128 + 2):
        speed_up(a)
        until(lambda: CONTROL or file.fate() == ("waiting", "recipient_full"), 120, "the rest did not wait")
    if not file.arrives(120):
        return f"the room is back, and the file reads {file.fate()}"


run(test)
