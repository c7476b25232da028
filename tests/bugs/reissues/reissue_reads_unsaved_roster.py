"""HQ's link drops for three seconds, and each of its syncs takes 200 ms. Meanwhile a revocation is published through
Juba, and `reissue --office HQ` begins. HQ hears of the revocation, and says that a quorum shows its lists before its
file has it. The command signs that file as checked. Control: the link is back before the reissue. With --fast-disk: the
syncs are not delayed.
"""

import subprocess
import sys
import threading
import time

from rig.deployment import Deployment
from rig.island import island, sh
from rig.verdict import CONTROL, need, run, within


def test():
    net = Deployment()
    net.prefix["HQ"] = island()
    net.found(("north", "south", "east", "west"), host=lambda _: "10.9.0.1")
    for folder in ("HQ", "Goma", "Juba"):
        net.enrol(folder)
    net.run("HQ", "Goma", "Juba")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.cli("network", "rotate-delegate", "change.roster", "--key", net.key("key", "new", "--dir", "new-delegate"))
    net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
    net.cli("roster", "update", "--dir", "new-delegate", "change.roster")
    if "--fast-disk" not in sys.argv:
        slow = "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_exit=200000"
        subprocess.Popen(["strace", "-fqq", "-o", "/dev/null", *slow, "-p", str(net.processes["HQ"].pid)])
    time.sleep(3)

    def link(verb):
        sh("tc", "qdisc", verb, "dev", "v0", "root", "pfifo", "limit", "0")

    link("add")
    done = net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "Juba", show=True)
    need("Published through" in done.out, "the revocation was not published")
    net.send("Juba", "Goma", b"for the successor")
    threading.Timer(3, link, ["del"]).start()
    if CONTROL:
        time.sleep(15)
    net.cli("delegate", "reissue", "--dir", "new-delegate", "--office", "HQ", show=True, timeout=200)
    if within(lambda: not net.office_in("Juba", "Goma")["revoked"], 10, 0.5):
        return (
            f"a published revocation was undone, and the seized office read {within(lambda: net.recv('Goma'), 90, 1)!r}"
        )


run(test)
