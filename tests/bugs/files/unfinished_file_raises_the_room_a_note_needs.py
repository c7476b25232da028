"""Most of a file lies at its recipient, whose disk is short for a while as a note comes from the same sender. Then
there is room for the note, but not for an eighth of the file besides, which nobody could collect to make it.

--control: all of the room comes back.
"""

import os
import shutil

from rig.disks import fill, own_disk
from rig.files import speed_up, stopped_halfway
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(2, 48)
    net.ready()
    a, b = net.offices
    own_disk(b, 128 + 160)
    stopped_halfway(a, b, 96, 64)
    before = set(b.data.glob("filler-*"))
    b.stop()
    fill(b, 128)
    (filler,) = set(b.data.glob("filler-*")) - before
    b.start()
    speed_up(a)
    note = a.send(b, bytes(MIB), "&channel=other")
    until(lambda: a.fate(note)[1] == "recipient_full", 120, "the note did not wait")
    freed = (128 + 6) * MIB - shutil.disk_usage(b.data).free
    os.truncate(filler, 0 if CONTROL else filler.stat().st_size - freed)
    if not within(lambda: a.state(note) == "delivered", 120):
        return f"there is room for the note, which reads {a.fate(note)}"


run(test)
