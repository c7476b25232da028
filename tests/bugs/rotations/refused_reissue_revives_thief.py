"""As rotations/next_rotation_revives_thief, but the third key first takes over without --office, and HQ is handed that.
--revoke: the thief only revoked Goma. Control: it has --office from the first.
"""

import sys

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, within


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.enrol("Goma")
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "good.roster")
    key = net.init_office("Thief")
    theft = ["revoke"] if "--revoke" in sys.argv else ["succeed", "--key", key]
    net.cli("delegate", *theft, "--dir", "delegate", "Goma", "--office", "HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster", "--stolen-since", "good.roster", "--bring-back", "Goma")
    net.cli("delegate", "reissue", "--dir", "new-delegate", "--office", "HQ", show=True)
    net.start("Goma")
    net.send("HQ", "Goma", b"one")
    need(within(lambda: net.recv("Goma") == b"one", 60, 0.5), "Goma gets no mail")

    net.cli("network", "rotate-delegate", "change.roster", "--key", net.key("key", "new", "--dir", "third"))
    net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
    net.cli("roster", "update", "--dir", "third", "change.roster")
    if not CONTROL:
        net.cli("delegate", "reissue", "--dir", "third")
        net.cli("roster", "update", "--dir", "HQ", "third", show=True)
    net.cli("delegate", "reissue", "--dir", "third", "--office", "HQ", show=True)
    net.send("HQ", "Goma", b"two")
    if within(lambda: net.recv("Goma") == b"two", 20, 0.5):
        return None
    if "--revoke" in sys.argv:
        return f"a plain reissue has revoked Goma: {net.office_in('HQ', 'Goma')}"
    net.cli("roster", "update", "--dir", "Thief", "delegate")
    net.start("Thief")
    need(within(lambda: net.recv("Thief") == b"two", 60, 0.5), "nobody got it")
    return "after a plain reissue the thief's key has Goma's name again, and reads its mail"


run(test)
