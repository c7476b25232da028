"""Goma is revoked, the rotation is drafted, and while it is with the root the old key gives Goma a successor. The guide
says that nodes refuse a reissue from a folder that lacks a replacement. They take it, and the successor is cut off.
Control: Goma was not revoked first, and the reissue is refused.
"""

import time

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, say


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Goma"):
        net.enrol(folder)
    net.run("HQ")
    if not CONTROL:
        net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    key = net.init_office("successor")
    net.cli("delegate", "succeed", "--dir", "delegate", "Goma", "--key", key, "--office", "HQ", show=True)
    net.cli("roster", "update", "--dir", "successor", "delegate")
    net.start("successor")
    net.ready("successor")
    net.rotate("change.roster")
    net.cli("delegate", "reissue", "--dir", "new-delegate", show=True)
    net.cli("roster", "update", "--dir", "HQ", "new-delegate", must=False, show=True)
    time.sleep(8)
    goma = net.office_in("south-r0", "Goma")
    say(goma, "links:", net.status("successor")["links_up"])
    if goma["revoked"] or goma["key"] != key:
        return "the reissue was taken, and undid the succession without a word"


run(test)
