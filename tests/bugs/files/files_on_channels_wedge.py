"""One office sends eight files of 52 MiB, each on a channel of its own, to one that is off and has 140 MiB of room.

--control: all on one channel.
"""

import os
import subprocess

from rig.disks import free_mib, own_disk
from rig.network import Network
from rig.office import MIB
from rig.program import spawn
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(2, 48)
    net.ready()
    (b, a), out = net.offices, net.home / "out"
    own_disk(b, 128 + 140)
    b.stop()
    for n in range(8):
        labels = "--filename", f"file{n}", "--channel", "c" if CONTROL else f"c{n}"
        need(a.cli("send", "--to", b.name, *labels, given=os.urandom(52 * MIB)).returncode == 0, "not accepted")
    b.start()
    spawn(b.command("recv", "--follow", "--out", out), stdout=subprocess.DEVNULL)
    if not within(lambda: len(list(out.glob("file*"))) >= 2, 240):
        return f"saved {list(out.glob('[!.]*'))} with {free_mib(b)} MiB free"


run(test)
