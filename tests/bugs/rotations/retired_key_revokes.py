"""One operator is cut off with one office. The delegate's key is rotated, and that is "Published". The retired key then
revokes HQ through the office that is cut off. When the cut heals every node takes that. Control: the cut heals first.
"""

import time

from rig.deployment import Deployment
from rig.island import island, sh
from rig.verdict import CONTROL, need, run, until, within


def test():
    net, there = Deployment(), island()
    net.found(("north", "south", "east", "west"), host=lambda name: "10.9.0.2" if name == "north" else "10.9.0.1")
    net.prefix = dict.fromkeys(("Bunia", *net.relays["north"]), there)
    for folder in ("HQ", "Bunia", "Goma"):
        net.enrol(folder)
    net.run("HQ", "Bunia", "Goma")
    time.sleep(5)
    sh("ip", "link", "set", "v0", "down")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.cli("network", "rotate-delegate", "change.roster", "--key", net.key("key", "new", "--dir", "new-delegate"))
    net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
    need("Published through" in net.cli("roster", "update", "--dir", "HQ", "change.roster", show=True).out, "no")
    if CONTROL:
        sh("ip", "link", "set", "v0", "up")
        until(lambda: net.json("roster", "show", "Bunia")["charter"] == 2, 90, "Bunia did not hear", 0.5)
    net.revoke_unpublished("--dir", "delegate", "HQ", "--out", "late.roster")
    net.cli("roster", "update", "--dir", "Bunia", "late.roster", show=True)
    time.sleep(5)
    sh("ip", "link", "set", "v0", "up")
    if within(lambda: net.office_in("Goma", "HQ")["revoked"], 60, 1):
        return "a key that was retired before it signed has revoked HQ"


run(test)
