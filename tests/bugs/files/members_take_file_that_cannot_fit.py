"""A file of 100 MiB is sent from three members whose disks have 200 MiB free each. It must arrive or be refused at
once, as at a plain office, and later mail must be accepted. --control: a plain office with the same disk.
"""

import os
import subprocess

from rig.disks import fill, free_mib, small_disk
from rig.files import outbox_mib
from rig.network import Network
from rig.office import MIB
from rig.program import spawn
from rig.verdict import CONTROL, run, within


def test():
    net = Network(3, 48, 1 if CONTROL else 3)
    net.ready()
    a, b, c = net.offices
    for member in net.members:
        member.stop()
    for member in net.members:
        small_disk(member, 600)
        fill(member, 200)
    net.start()
    b.greet(a)
    file, out = net.home / "file", net.home / "out"
    file.write_bytes(os.urandom(100 * MIB))
    spawn(b.command("recv", "--follow", "--out", out), stdout=subprocess.DEVNULL)
    sent = a.cli("send", "--to", b.name, "--key", "k", file, show=True)
    if sent.returncode == 0:
        if not within((out / "file").exists, 240):
            return f"the file was taken, and never arrives: it reads {a.fate(sent.out)}"
    elif not within(lambda: outbox_mib(a) == 0, 30):
        return f"the file was refused, and {outbox_mib(a)} MiB of it are kept"
    if not within(lambda: a.try_send(c, os.urandom(2 * MIB)), 30, 1):
        return f"later mail is refused, with {[free_mib(it) for it in net.members]} MiB free"


run(test)
