# Expected to fail: of 2 files are saved
"""Two offices each send a file of 28 MiB to one that has 64 MiB of room. It is away for the first five pieces of each,
which come by way of its mailbox. --control: it has no mailbox.
"""

import subprocess

from rig.disks import own_disk
from rig.network import Network
from rig.pieces import File
from rig.program import spawn
from rig.verdict import CONTROL, run, within


def test():
    net = Network(4, 48)
    net.ready()
    (b, box, *senders), out = net.offices, net.home / "out"
    if not CONTROL:
        b.use_mailbox(box, senders[0])
    own_disk(b, 128 + 64)
    b.stop()
    files = [File(a, b, 7) for a in senders]
    for file in files:
        for index in range(5):
            id = file.send(index)
            CONTROL or file.sender.await_state(id, "held")
        file.sender.stop()
    b.start()
    CONTROL or within(lambda: len(b.inbox()) == 10, 240)
    for file in files:
        file.sender.start()
        for index in 5, 6:
            file.send(index)
    spawn(b.command("recv", "--follow", "--out", out), stdout=subprocess.DEVNULL)
    if not within(lambda: len(list(out.glob("f*"))) == 2, 240 if CONTROL else 60):
        return f"{len(list(out.glob('f*')))} of 2 files are saved, and {len(b.inbox())} pieces lie in the inbox"


run(test)
