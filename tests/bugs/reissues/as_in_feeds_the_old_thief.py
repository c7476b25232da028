"""Goma was seized and revoked, and mail waits for its successor. Later the delegate's key is disowned since a roster
from before that, and Goma is revoked again ten seconds later. The seized key must not read the mail in between.
Control: the roster is from after the revocation.
"""

import time

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, until


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Bunia", "Goma"):
        net.enrol(folder)
    net.run("HQ", "Bunia", "Goma")
    net.cli("roster", "export", "--dir", "HQ", "before.roster")
    net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "HQ", "--out", "after.roster")
    until(lambda: net.office_in("Bunia", "Goma")["revoked"], 20, "Bunia did not hear", step=0.2)
    secret = b"not for the thief"
    net.send("Bunia", "Goma", secret)
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster", "--stolen-since", "after.roster" if CONTROL else "before.roster")
    net.cli("delegate", "take-over", "--dir", "new-delegate", "--office", "HQ", show=True)
    time.sleep(10)
    net.cli("delegate", "revoke", "--dir", "new-delegate", "Goma", "--office", "HQ", must=False, show=True)
    if net.recv("Goma") == secret:
        return f"the seized office, which was only left running, read {secret!r}"


run(test)
