"""A file of 150 MiB goes to an office with 140 MiB of room above its reserve. It must hold up no other channel, and go
on once room is freed. One of 90 MiB must then fit those 140. --control: 50 MiB.
"""

import os

from rig.disks import fill, own_disk
from rig.files import File
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(offices=2)
    net.ready()
    a, b = net.offices
    own_disk(b, 128 + 140)
    file = File(a, b, 50 if CONTROL else 150)
    until(lambda: file.fate() in [("waiting", "recipient_full"), ("delivered", None)], 120, "it goes on and on")
    note = a.send(b, os.urandom(6 * MIB), "&channel=other")
    if not within(lambda: a.state(note) == "delivered", 60):
        return f"mail on another channel is {a.fate(note)}"
    b.collect(note)
    for filler in b.data.glob("filler-*"):
        filler.unlink()
    if not file.arrives(180):
        return "the file does not go on once there is room"
    b.drain()
    fill(b, 128 + 140)
    if not (file := File(a, b, 90)).arrives(240):
        return f"a file that fits once reads {file.fate()}"


run(test)
