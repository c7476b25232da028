"""A file of 32 MiB only just fits its recipient, and lacks its end. The disk is short for a while as a note comes
from the same sender.

--control: it is never short.
"""

from contextlib import nullcontext

from rig.disks import filled_for_a_while, own_disk
from rig.files import speed_up, stopped_halfway
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(2, 48)
    net.ready()
    a, b = net.offices
    own_disk(b, 128 + 52)
    file = stopped_halfway(a, b, 32, 16)
    with nullcontext() if CONTROL else filled_for_a_while(b, 128 + 2):
        # While shares arrive, an office goes by the most room that it has seen.
        b.restart()
        speed_up(a)
        note = a.send(b, bytes(3 * MIB), "&channel=other")
        until(lambda: CONTROL or a.fate(note)[1] == "recipient_full", 120, "the note did not wait")
    if not within(lambda: a.state(note) == "delivered", 120):
        return f"the room is back, and the note reads {a.fate(note)}"
    b.collect(note)
    if not file.arrives(120):
        return f"the file reads {file.fate()}"


run(test)
