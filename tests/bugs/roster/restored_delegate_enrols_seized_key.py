"""The delegate's folder is put back from a backup that is older than Goma's enrolment and revocation. Without catching
up it enrols two offices, and Goma's application again. The second office starts. Control: it catches up first.
"""

import shutil

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, say, within


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    shutil.copytree("delegate", "restored")
    net.enrol("Goma")
    net.run("HQ")
    key = net.office_in("HQ", "Goma")["key"]
    net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "HQ", show=True)
    if CONTROL:
        net.cli("roster", "update", "--dir", "restored", "HQ")
    for folder in ("Wau", "Bor"):
        net.enrol(folder, delegate="restored")
    net.cli("delegate", "enrol", "--dir", "restored", "Goma", "--key", key, must=False, show=True)
    net.cli("roster", "update", "--dir", "Bor", "restored")
    net.start("Bor")
    within(lambda: net.office_in("HQ", "Bor"), 15, 0.5)
    say([(it["id"], it["name"], it["revoked"]) for it in net.json("roster", "show", "HQ")["offices"]])
    net.cli("roster", "update", "--dir", "Goma", "HQ", must=False, show=True)
    net.start("Goma")
    if within(lambda: net.status("Goma").get("can_send"), 20, 0.5):
        return f"the revoked key is in force again, and {net.status('Goma')['links_up']} relays admit it"


run(test)
