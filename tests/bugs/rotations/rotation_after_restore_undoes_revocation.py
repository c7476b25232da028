"""The delegate's folder is put back from before a revocation, and renames Bunia and Goma. HQ refuses that, so the key
is rotated, as the guide says. The new key's folder starts from the old one's roster, takes the charter, and reissues
with --office HQ, which has the revocation. Control: the new folder starts from HQ's roster.
"""

import shutil

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, say, within


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Goma", "Bunia"):
        net.enrol(folder)
    net.run("HQ", "Bunia")
    shutil.copytree("delegate", "restored")
    net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "HQ", show=True)
    net.cli("delegate", "rename", "--dir", "restored", "Bunia", "Beni")
    net.cli("delegate", "rename", "--dir", "restored", "Goma", "Goma-Nord")
    net.cli("roster", "update", "--dir", "HQ", "restored", must=False, show=True)
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.cli("network", "rotate-delegate", "change.roster", "--key", net.key("key", "new", "--dir", "new-delegate"))
    net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
    net.cli("roster", "update", "--dir", "HQ", "change.roster", show=True)
    if not CONTROL:
        net.cli("roster", "update", "--dir", "new-delegate", "restored", must=False, show=True)
    net.cli("roster", "update", "--dir", "new-delegate", "change.roster", must=False, show=True)
    net.cli("delegate", "reissue", "--dir", "new-delegate", "--office", "HQ", must=False, show=True)
    say([(it["id"], it["name"], it["revoked"]) for it in net.json("roster", "show", "HQ")["offices"]])
    net.cli("roster", "update", "--dir", "Goma", "HQ", must=False)
    net.start("Goma")
    net.send("HQ", "Goma" if net.office_in("HQ", "Goma") else "Goma-Nord", b"secret")
    if within(lambda: net.recv("Goma") == b"secret", 20, 0.5):
        return "the reissue undid a revocation that its office had, and the seized key reads new mail"


run(test)
