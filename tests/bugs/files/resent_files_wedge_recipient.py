"""Three offices each send 52 MiB to one that is off and has 140 MiB of room, cancel, and run the same command again.

--control: the second command has a subject, so it is a fresh send.
"""

import os
import subprocess

from rig.disks import free_mib, own_disk
from rig.network import Network
from rig.office import MIB
from rig.program import spawn
from rig.verdict import CONTROL, need, run, within


def test():
    net = Network(4, 48)
    net.ready()
    (b, *senders), out = net.offices, net.home / "out"
    own_disk(b, 128 + 140)
    b.stop()
    for a in senders:
        (file := net.home / a.name).write_bytes(os.urandom(52 * MIB))
        command = "send", "--to", b.name, "--wait", "--timeout", 1, file
        a.cli("cancel", a.cli(*command).out.split()[0])
        need(a.cli(*command, *["--subject", "again"] * CONTROL).returncode == 5, "it was not accepted again")
    b.start()
    spawn(b.command("recv", "--follow", "--out", out), stdout=subprocess.DEVNULL)
    if not within(lambda: len(list(out.glob("office*"))) == 3, 240):
        return f"saved {list(out.glob('[!.]*'))} with {free_mib(b)} MiB free"


run(test)
