"""HQ publishes Bunia's revocation and goes off. All 48 relays are restored from before that, and two are then replaced,
which is less than an hour's churn. The delegate's key is rotated through Goma, which must learn of the revocation once
HQ is back.

--control: no relay is replaced.
"""

import os
import shutil

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Deployment()
    net.found([f"host-{letter}" for letter in "abcdefghjkmn"], each=4, policy=None)
    for name in ("HQ", "Goma", "Bunia"):
        net.enrol(name)
    for relay in net.all_relays():
        net.cli("roster", "update", "--dir", relay, "delegate")
        shutil.copytree(relay, f"{relay}.backup")
    net.run("HQ")
    net.cli("delegate", "revoke", "--dir", "delegate", "Bunia", "--office", "HQ", show=True)
    for folder in ("HQ", *net.all_relays()):
        net.stop(folder)
    for relay in net.all_relays():
        shutil.rmtree(relay)
        os.rename(f"{relay}.backup", relay)
        net.start(relay)
    net.start("Goma")
    net.ready("Goma")
    for operator in () if CONTROL else ("host-a", "host-b"):
        net.stop(net.relays[operator][0])
        relay = net.relays[operator][0] = f"{operator}-new"
        place = "--relay-dir", relay, "--address", net.address()
        net.cli("operator", "replace", "--dir", operator, 0, *place, "--office", "Goma")
        net.start(relay)
    net.cli("roster", "export", "--dir", "Goma", "change.roster")
    need("Published through" in net.rotate("change.roster", through="Goma").out, "the rotation is not published")

    net.start("HQ")
    net.start("Bunia")
    until(lambda: net.json("roster", "show", "HQ")["charter"] == 2, 60, "HQ does not hear of the rotation", 0.2)
    if within(lambda: net.office_in("Goma", "Bunia")["revoked"], 40, 0.5):
        return None
    net.send("Goma", "Bunia", b"secret")
    until(lambda: net.recv("Bunia"), 40, "Goma lacks the revocation, yet its mail waits", 0.5)
    return "with two of 48 relays replaced, HQ gives no proof, and the seized office read new mail"


run(test)
