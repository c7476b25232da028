"""Three offices each send a file of 52 MiB to one that has 140 MiB of room above its reserve, which is over twice a
file's size, and whose `recv --follow` saves to another disk. --control: one after the other.
"""

import os
import subprocess

from rig.disks import free_mib, own_disk
from rig.network import Network
from rig.office import MIB
from rig.program import spawn
from rig.verdict import CONTROL, run, within


def test():
    net = Network(4, 48)
    net.ready()
    (b, *senders), out = net.offices, net.home / "out"
    own_disk(b, 128 + 140)
    reader = b.command("recv", "--follow", "--out", out)
    if CONTROL:
        spawn(reader, stdout=subprocess.DEVNULL)
    else:
        b.stop()
    for a in senders:
        a.cli("send", "--to", b.name, "--filename", a.name, given=os.urandom(52 * MIB), show=True)
        if CONTROL:
            within((out / a.name).exists, 60)
    if not CONTROL:
        b.start()
        spawn(reader, stdout=subprocess.DEVNULL)
    if within(lambda: len(list(out.glob("office*"))) == 3, 240):
        return None
    return f"saved {list(out.glob('office*'))} with {free_mib(b)} MiB free"


run(test)
