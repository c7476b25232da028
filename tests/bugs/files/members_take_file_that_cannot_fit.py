"""A file of 100 MiB is sent from three members whose disks have 200 MiB free each. It must arrive or be refused at
once, as at a plain office, and later mail must be accepted. --control: a plain office with the same disk.
"""

import os
import subprocess
import time

from rig.disks import fill, free_mib, small_disk
from rig.network import Network
from rig.office import MIB
from rig.program import spawn
from rig.verdict import CONTROL, run, say, within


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
    for _ in range(8):
        sent = a.cli("send", "--to", b.name, "--key", "k", file, show=True)
        if sent.returncode == 0 or "piece 1 of" in sent.err:
            break
        time.sleep(6)
    if sent.returncode == 0 and within((out / "file").exists, 240):
        return None
    taken = [it for it in a.get("/v1/messages")["messages"] if it["bytes"] == 4 * MIB]
    later = {
        size: a.call("POST", f"/v1/messages?to={c.name}", os.urandom(size))[0] for size in (4096, 2 * MIB, 8 * MIB)
    }
    say(
        later,
        [free_mib(it) for it in net.members],
        a.get("/v1/status").get("why_not"),
        a.fates([it["id"] for it in taken]),
    )
    if taken:
        a.cli("cancel", taken[-1]["id"], show=True)
        return f"{len(taken)} of 25 pieces were taken, and the file never arrives. Later mail: {later}"


run(test)
