# Takes minutes.
"""A restored delegate folder signs an enrolment, a revocation and an enrolment, and the new office spreads the last
two. Mail goes on. The guide's cure is to rotate the key, and from the rotation on no node confirms any other, though
all hold the same roster. Control: the revocation is signed last.
"""

import shutil
import time

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, say, within


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Goma", "Bunia", "Old"):
        net.enrol(folder)
    net.run("HQ", "Goma")
    shutil.copytree("delegate", "restored")
    net.cli("delegate", "rename", "--dir", "delegate", "Bunia", "Beni", "--office", "HQ")
    net.enrol("Wau", delegate="restored")
    steps = [
        lambda: net.revoke_unpublished("--dir", "restored", "Old"),
        lambda: net.enrol("Juba", delegate="restored"),
    ]
    for step in steps[:: -1 if CONTROL else 1]:
        step()
    net.cli("roster", "update", "--dir", "Juba", "restored")
    net.start("Juba")
    need(
        within(lambda: net.office_in("HQ", "Juba") and net.office_in("HQ", "Old")["revoked"], 40, 0.5), "did not spread"
    )
    net.stop("Juba")
    time.sleep(70)
    net.send("HQ", "Goma", b"before")
    need(within(lambda: net.recv("Goma") == b"before", 20, 0.5), "no mail before the rotation")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster")
    time.sleep(75)
    id = net.send("HQ", "Goma", b"after")
    arrived = within(lambda: net.recv("Goma") == b"after", 30, 0.5)
    say(net.message("HQ", id), net.status("HQ")["rules_confirmed"])
    net.cli("doctor", "--dir", "HQ", must=False, show=True)
    net.cli("delegate", "reissue", "--dir", "new-delegate", "--office", "HQ", must=False, show=True)
    say("after the reissue:", arrived or within(lambda: net.recv("Goma") == b"after", 30, 0.5))
    if not arrived:
        return "the rotation stopped all mail"


run(test)
