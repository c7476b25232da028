# Takes minutes.
"""Two offices each send a file of 44 MiB to one that has 64 MiB of room. It is away for over half of each, which
comes by way of its mailbox. --control: it has no mailbox.
"""

import subprocess

from rig.disks import own_disk
from rig.files import File, outbox_mib, slow_down, speed_up
from rig.network import Network
from rig.program import spawn
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(4, 48)
    net.ready()
    (b, box, *senders), out = net.offices, net.home / "out"
    if not CONTROL:
        b.use_mailbox(box, senders[0])
    own_disk(b, 128 + 64)
    b.stop()
    files = []
    for a in senders:
        slow_down(a)
        before = outbox_mib(box)
        files.append(File(a, b, 44))
        until(lambda before=before: CONTROL or outbox_mib(box) >= before + 28, 180, "too little is held")
        a.stop()
    b.start()
    CONTROL or within(lambda: outbox_mib(box) < 8, 40)
    for a in senders:
        speed_up(a)
    spawn(b.command("recv", "--follow", "--out", out), stdout=subprocess.DEVNULL)
    if not within(lambda: len(list(out.glob("f*"))) == 2, 240):
        return f"{len(list(out.glob('f*')))} of 2 files are saved: {[file.fate() for file in files]}"
    if {it.read_bytes() for it in out.glob("f*")} != {file.content for file in files}:
        return "other bytes are saved"


run(test)
