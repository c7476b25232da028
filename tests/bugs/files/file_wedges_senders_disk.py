"""A file is sent from an office whose disk has room for it, but not for its keys too. It must arrive, or be refused
before it has filled the disk.

--control: the disk has room.
"""

import os

from rig.disks import own_disk
from rig.files import has_whole, outbox_mib
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, run, within


def test():
    net = Network(2, 48)
    (a, b), file = net.offices, net.home / "file"
    own_disk(a, 500 if CONTROL else 150)
    file.write_bytes(os.urandom(40 * MIB))
    sent = a.cli("send", "--to", b.name, file)
    if sent.returncode == 0 and within(b.inbox, 120, 0.5):
        return not has_whole(b, sent.out, file.read_bytes()) and "other bytes arrive"
    if a.get("/v1/messages")["messages"]:
        return f"the file was taken, and does not arrive: it reads {a.fate(sent.out)}"
    if not within(lambda: outbox_mib(a) == 0, 30):
        return f"the file was refused, and {outbox_mib(a)} MiB of it are kept"
    return CONTROL and f"it was refused: {sent.err}"


run(test)
