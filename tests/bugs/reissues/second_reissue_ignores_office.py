"""Goma is revoked while the draft of `rotate-delegate` is with the root. The new key runs `reissue`, reads "Not
published yet", and runs it again with --office, which should sign the list as that office has it. The revocation is
undone. Control: --office from the first.
"""

import time

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, until, within


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Bunia", "Goma"):
        net.enrol(folder)
    net.run("HQ", "Bunia", "Goma")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.cli("network", "rotate-delegate", "change.roster", "--key", net.key("key", "new", "--dir", "new-delegate"))
    net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "HQ", show=True)
    until(lambda: net.office_in("Bunia", "Goma")["revoked"], 20, "Bunia did not hear", step=0.2)
    secret = b"not for the thief"
    net.send("Bunia", "Goma", secret)
    net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
    net.cli("roster", "update", "--dir", "HQ", "change.roster")
    net.cli("roster", "update", "--dir", "new-delegate", "change.roster")
    if not CONTROL:
        net.cli("delegate", "reissue", "--dir", "new-delegate", must=False, show=True)
    net.cli("delegate", "reissue", "--dir", "new-delegate", "--office", "HQ", must=False, show=True)
    time.sleep(4)
    net.stop("Goma")
    net.start("Goma")
    if within(lambda: net.recv("Goma"), 20, step=0.2) == secret:
        return f"`reissue --office` undid a revocation which that office had, and the revoked key read {secret!r}"


run(test)
