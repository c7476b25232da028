"""An office must keep a revocation that it has seen published.

`revoke` is run four times for Bunia, which then gets a successor. That is seized too, and is revoked from a copy of the
delegate's folder that does not know it. HQ publishes this and goes off. The relays are restored from before it, and
the delegate's key is rotated and taken over through Goma. Then HQ returns.

--control: `revoke` is run only once at first.
"""

import os
import shutil

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Deployment()
    net.found(each=3)
    for name in ("HQ", "Goma", "Bunia"):
        net.enrol(name)
    for _ in range(1 if CONTROL else 4):
        net.revoke_unpublished("--dir", "delegate", "Bunia", "--out", "revoked.roster")
    shutil.copytree("delegate", "restored")
    net.cli("delegate", "succeed", "--dir", "delegate", "Bunia", "--key", net.init_office("seized"))
    for folder in ("Goma", "seized", *net.all_relays()):
        net.cli("roster", "update", "--dir", folder, "delegate")
    for relay in net.all_relays():
        shutil.copytree(relay, f"{relay}.backup")
    net.run("HQ")
    net.revoke_unpublished("--dir", "restored", "Bunia", "--out", "again.roster")
    need("Published through" in net.cli("roster", "update", "--dir", "HQ", "again.roster").out, "it is not published")
    need(net.office_in("HQ", "Bunia")["revoked"], "the successor is not revoked")

    for folder in ("HQ", *net.all_relays()):
        net.stop(folder)
    for relay in net.all_relays():
        shutil.rmtree(relay)
        os.rename(f"{relay}.backup", relay)
        net.start(relay)
    net.start("Goma")
    net.ready("Goma")
    net.cli("roster", "export", "--dir", "Goma", "change.roster")
    net.rotate("change.roster", through="Goma")
    net.cli("delegate", "take-over", "--dir", "new-delegate", "--office", "Goma", show=True, timeout=200)

    for folder in ("HQ", "seized"):
        net.start(folder)
    until(lambda: net.json("roster", "show", "HQ")["charter"] == 2, 60, "HQ does not hear of the rotation", 0.2)
    within(lambda: len({net.office_in(it, "Bunia")["revoked"] for it in ("HQ", "Goma")}) == 1, 20, 0.5)
    net.cli("send", "--dir", "HQ", "--to", "Bunia", given=b"secret", must=False, show=True)
    if not net.office_in("HQ", "Bunia")["revoked"] and within(lambda: net.recv("seized"), 90, 0.5):
        return "the seized successor read new mail from HQ, which had published its revocation"


run(test)
