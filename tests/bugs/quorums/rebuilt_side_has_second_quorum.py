# Takes minutes.
"""HQ's side of a cut has two operators of five, so its mail waits. The other three vacate the slots of the relays that
they cannot reach, and HQ is given that while it is stopped. A revocation is then "Published" by the quorum that is
left, while the far side confirms by the old one, and the seized office reads new mail there. Control: no slot is
vacated.
"""

import time

from rig.deployment import Deployment
from rig.island import island, sh
from rig.verdict import CONTROL, need, run, say, until, within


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
        for name in far:
            for relay in range(len(net.relays[name])):
                net.cli("operator", "vacate", "--dir", name, relay)
            net.cli("roster", "update", "--dir", "delegate", name)
        net.stop("HQ")
        net.cli("roster", "update", "--dir", "HQ", "delegate", show=True)
        net.start("HQ")
        until(lambda: net.status("HQ").get("links_up") == 12, 60, "HQ has not linked", 0.2)
        within(lambda: net.status("HQ")["rules_confirmed"], 30, 0.2)
    command = "delegate", "revoke", "--dir", "delegate", "#1", "--office", "HQ"
    revoke = net.cli(*command, must=False, show=True, timeout=200)
    need(revoke.returncode == (0 if "Published through" in revoke.out else 5), f"revoke exited {revoke.returncode}")
    need(net.office_in("HQ", "Goma")["revoked"], "HQ has not taken the revocation")
    time.sleep(70)
    say("rules_confirmed:", {it: net.status(it)["rules_confirmed"] for it in ("HQ", "Bunia")})
    net.send("Bunia", "Goma", b"secret")
    if within(lambda: net.recv("Goma"), 20, 0.5) and "Published through" in revoke.out:
        return '70 s after "Published", the seized office read new mail, by way of voided relays'


run(test)
