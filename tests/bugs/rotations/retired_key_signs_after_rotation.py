"""One operator is cut off with one office. The delegate's key is rotated, and that is "Published". Then the
retired key gives Goma's name to a key of its choice, through the office that is cut off. When the cut heals every node
takes that, and mail for Goma goes to that key. Control: the cut heals before the retired key signs.
"""

import time

from rig.deployment import Deployment
from rig.island import island, sh
from rig.verdict import CONTROL, need, run, say, until, within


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
    key = net.init_office("impostor")
    net.cli("delegate", "succeed", "--dir", "delegate", "Goma", "--key", key, "--out", "late.roster", show=True)
    net.cli("roster", "update", "--dir", "Bunia", "late.roster", show=True)
    net.cli("roster", "update", "--dir", "impostor", "late.roster")
    time.sleep(5)
    sh("ip", "link", "set", "v0", "up")
    until(lambda: net.json("roster", "show", "Bunia")["charter"] == 2, 90, "the cut did not heal", 0.5)
    within(lambda: net.office_in("HQ", "Goma")["key"] == key, 20, 1)
    say("taken by", sum(net.office_in(it, "Goma")["key"] == key for it in net.all_relays()), "of 24 relays")
    net.start("impostor")
    net.send("HQ", "Goma", b"secret")
    if within(lambda: net.recv("impostor"), 15, 1):
        return "a key that was retired before it signed gave Goma to another, which read HQ's mail"


run(test)
