"""HQ publishes Bunia's revocation and goes off. Every relay is restored from before that, and the delegate's key is
rotated through Goma, which never had it. Nobody is a thief.

--control: no relay is restored.
"""

import os
import shutil

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, until, within


def rotated_past_revocation(publisher="HQ"):
    net = Deployment()
    net.found(each=3)
    for name in dict.fromkeys(("HQ", "Goma", "Bunia", publisher)):
        net.enrol(name)
    for relay in net.all_relays():
        net.cli("roster", "update", "--dir", relay, "delegate")
        shutil.copytree(relay, f"{relay}.backup")
    holders = sorted({"HQ", publisher})
    net.run(*holders)
    net.cli("delegate", "revoke", "--dir", "delegate", "Bunia", "--office", publisher, show=True)
    if publisher != "HQ":
        until(lambda: net.office_in("HQ", "Bunia")["revoked"], 60, "HQ does not hear of the revocation", 0.2)
        until(lambda: net.json("status", "--dir", "HQ")["roster_published"], 60, "HQ does not see it published", 0.2)
    for folder in (*holders, *net.all_relays()):
        net.stop(folder)
    for relay in net.all_relays():
        if not CONTROL:
            shutil.rmtree(relay)
            os.rename(f"{relay}.backup", relay)
        net.start(relay)
    net.start("Goma")
    net.ready("Goma")
    net.cli("roster", "export", "--dir", "Goma", "change.roster")
    need("Published through" in net.rotate("change.roster", through="Goma").out, "the rotation is not published")
    return net


def leaks_once_hq_is_back(net, sender):
    for name in ("HQ", "Bunia"):
        net.start(name)
    until(lambda: net.json("roster", "show", "HQ")["charter"] == 2, 60, "HQ does not hear of the rotation", 0.2)
    within(lambda: len({net.office_in(it, "Bunia")["revoked"] for it in ("HQ", "Goma")}) == 1, 60, 0.5)
    net.cli("send", "--dir", sender, "--to", "Bunia", given=b"secret", must=False, show=True)
    if within(lambda: net.recv("Bunia"), 40, 0.5):
        return f"the seized office read new mail from {sender}"
