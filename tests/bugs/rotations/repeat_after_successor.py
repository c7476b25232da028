"""The thief revokes Goma, and after the root's export gives its name to a key of its own. The root brings Goma back.
The new key works without --office, and gives Goma a successor. Taking over must keep that. --plain: no revocation and
no --bring-back. Control: the thief's unseen change is to Juba.
"""

import sys

from rig.deployment import Deployment
from rig.verdict import CONTROL, run


def test():
    net = Deployment()
    net.found()
    for name in ("HQ", "Goma", "Juba"):
        net.enrol(name)
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "good.roster")
    back = [] if "--plain" in sys.argv else ["--bring-back", "Goma"]
    if back:
        net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    victim = "Juba" if CONTROL else "Goma"
    net.cli("delegate", "succeed", "--dir", "delegate", victim, "--key", net.init_office("Thief"), "--office", "HQ")
    net.rotate("change.roster", "--stolen-since", "good.roster", *back)
    reissue = "delegate", "reissue", "--dir", "new-delegate"
    net.cli(*reissue)
    successor = net.init_office("Successor")
    net.cli("delegate", "succeed", "--dir", "new-delegate", "Goma", "--key", successor)
    net.cli("roster", "update", "--dir", "HQ", "new-delegate", show=True)
    for _ in range(2):
        done = net.cli(*reissue, "--office", "HQ", must=False, show=True)
    if done.returncode:
        return f"the advised repeat always fails, and the thief keeps Goma: {done.err}"
    if net.office_in("HQ", "Goma")["key"] != successor:
        return f"the repeat has dropped the new key's successor: {done.out}"


run(test)
