# Takes minutes.
"""One operator of four is cut off with two offices, and the rest publish that Goma is revoked. On the small side the
delegate's key is rotated through HQ, and reissued with `--office Bunia`. That counts as checked, so when the cut heals
every node takes the seized key back, and it reads the waiting mail. Control: the reissue goes through HQ.
"""

import time

from rig.deployment import Deployment
from rig.island import island, sh
from rig.verdict import CONTROL, need, run, say, until, within


def test():
    net, there = Deployment(), island()
    net.found(("north", "south", "east", "west"), host=lambda name: "10.9.0.2" if name == "north" else "10.9.0.1")
    net.prefix = dict.fromkeys(("HQ", "Bunia", *net.relays["north"]), there)
    offices = "HQ", "Bunia", "Goma", "Juba"
    for folder in offices:
        net.enrol(folder)
    net.run(*offices)
    time.sleep(10)
    sh("ip", "link", "set", "v0", "down")
    done = net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "Juba", show=True)
    need("Published through" in done.out, "the revocation was not published")
    net.send("Juba", "Goma", b"for the successor")
    time.sleep(30)
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.cli("network", "rotate-delegate", "change.roster", "--key", net.key("key", "new", "--dir", "new-delegate"))
    net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
    net.cli("roster", "update", "--dir", "HQ", "change.roster", show=True)
    net.cli("roster", "update", "--dir", "new-delegate", "change.roster")
    until(lambda: net.json("roster", "show", "Bunia")["charter"] == 2, 30, "Bunia did not hear", 0.3)
    net.cli("delegate", "reissue", "--dir", "new-delegate", "--office", "HQ" if CONTROL else "Bunia", show=True)
    sh("ip", "link", "set", "v0", "up")
    read = within(lambda: net.recv("Goma"), 120, 1)
    say("revoked at:", [it for it in (*offices, *net.all_relays()) if net.office_in(it, "Goma")["revoked"]])
    if read or not net.office_in("Juba", "Goma")["revoked"]:
        return f"a published revocation was undone, and the seized office read {read!r}"


run(test)
