"""A file of 32 MiB only just fits its recipient, whose disk is short for a while as the last piece comes.

--control: it is never short.
"""

from contextlib import nullcontext

from rig.disks import filled_for_a_while, own_disk
from rig.network import Network
from rig.pieces import File
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(2, 48)
    net.ready()
    a, b = net.offices
    own_disk(b, 128 + 64)
    file = File(a, b, 8)
    for index in range(7):
        a.await_state(file.send(index), "delivered")
    with nullcontext() if CONTROL else filled_for_a_while(b, 128 + 12):
        last = file.send(7)
        until(lambda: CONTROL or a.fate(last)[1] == "recipient_full", 120, "the last piece did not wait")
    if not within(lambda: a.state(last) == "delivered", 120):
        return f"the room is back, and the last piece reads {a.fate(last)}"


run(test)
