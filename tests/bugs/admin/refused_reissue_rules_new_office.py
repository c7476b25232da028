"""While the rotation is with the root, the old key renames Goma to Sake and Beni to Goma. The new key reissues from the
older file, and enrols Juba, which publishes that at its start. Relays refuse the reissue but take the enrolment, and
confirm Juba's rules. Juba's mail for Goma goes to the office that is now Sake. Control: the folder is updated first.
"""

import time

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, say, within


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Goma", "Beni"):
        net.enrol(folder)
    net.run("HQ", "Goma", "Beni")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.cli("delegate", "rename", "--dir", "delegate", "Goma", "Sake", "--office", "HQ", show=True)
    net.cli("delegate", "rename", "--dir", "delegate", "Beni", "Goma", "--office", "HQ", show=True)
    net.rotate("change.roster")
    if CONTROL:
        net.cli("roster", "update", "--dir", "new-delegate", "HQ")
    net.cli("delegate", "reissue", "--dir", "new-delegate", show=True)
    net.enrol("Juba", delegate="new-delegate", show=True)
    net.start("Juba")
    time.sleep(70)
    say({it: [net.status(it)[name] for name in ("rules_confirmed", "links_up")] for it in ("HQ", "Juba")})
    say("names at HQ:", [it["name"] for it in net.json("roster", "show", "HQ")["offices"]])
    net.cli("doctor", "--dir", "Juba", must=False, show=True)
    net.send("Juba", "Goma", b"for the new Goma")
    if within(lambda: net.recv("Goma"), 20, 0.5):
        return "mail for Goma was delivered to the office that every other node calls Sake"
    say("the right one read", net.recv("Beni"))


run(test)
