"""docs/store.md: incoming mail stops at 128 MiB of free disk.

Another program leaves 130 MiB while part of a file's piece is there. A note of 3 MiB then comes.
--control: the recipient restarts in between.
"""

import shutil

from rig.disks import fill, own_disk
from rig.files import speed_up, stopped_halfway
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, until


def test():
    net = Network(2, 48)
    net.ready()
    a, b = net.offices
    own_disk(b, 128 + 52)
    stopped_halfway(a, b, 32, 16)
    fill(b, 128 + 2)
    if CONTROL:
        b.restart()
    speed_up(a)
    note = a.send(b, bytes(3 * MIB), "&channel=other")
    until(lambda: {"delivered", "recipient_full"} & {*a.fate(note)}, 120, "the note neither waits nor arrives")
    if a.state(note) == "delivered":
        return f"a note was taken, and has left {shutil.disk_usage(b.data).free // MIB} MiB free"


run(test)
