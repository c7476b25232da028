# Expected to fail: by way of removed operators
"""HQ's side of a cut has two operators of five, so its mail waits. The root removes the three that it cannot reach, and
HQ takes that while it is stopped. A revocation is then "Published" by the new charter's quorum, while the far side
confirms by the old one, and the seized office reads new mail there. Control: no operator is removed.
"""

import time

from rig.deployment import Deployment
from rig.island import island, sh
from rig.verdict import CONTROL, run, say, within


def test():
    net, there, far = Deployment(), island(), ("east", "west", "centre")
    net.found(("north", "south", *far), host=lambda name: "10.9.0.2" if name in far else "10.9.0.1")
    net.prefix = dict.fromkeys(("Goma", "Bunia", *(relay for name in far for relay in net.relays[name])), there)
    for folder in ("HQ", "Goma", "Bunia"):
        net.enrol(folder)
    net.run("HQ", "Goma", "Bunia")
    time.sleep(10)
    sh("ip", "link", "set", "v0", "down")
    time.sleep(40)
    if not CONTROL:
        net.cli("roster", "export", "--dir", "HQ", "change.roster")
        for name in far:
            net.cli("network", "remove-operator", "change.roster", name)
        net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
        net.stop("HQ")
        net.cli("roster", "update", "--dir", "HQ", "change.roster", show=True)
        net.start("HQ")
        net.ready("HQ")
    revoke = net.cli("delegate", "revoke", "--dir", "delegate", "#1", "--office", "HQ", show=True)
    time.sleep(70)
    say("rules_confirmed:", {it: net.status(it)["rules_confirmed"] for it in ("HQ", "Bunia")})
    net.send("Bunia", "Goma", b"secret")
    if within(lambda: net.recv("Goma"), 20, 0.5) and "Published through" in revoke.out:
        return '70 s after "Published", the seized office read new mail, by way of removed operators'


run(test)
