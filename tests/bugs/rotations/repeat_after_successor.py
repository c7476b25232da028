"""The thief revokes Goma, and after the root's export gives its name to a key of its own. The new key works without
--office: it reissues --as-in with --bring-back Goma, and later gives Goma a successor. HQ refuses that roster, and the
reissue is repeated with --office, as advised. "A repeat with the same file keeps what the new key has signed since"
(P164).

--plain: no revocation and no --bring-back. --control: the thief's unseen change is to Juba.
"""

import sys

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run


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
    net.rotate("change.roster")
    reissue = "delegate", "reissue", "--dir", "new-delegate", "--as-in", "good.roster", *back
    net.cli(*reissue)
    successor = net.init_office("Successor")
    net.cli("delegate", "succeed", "--dir", "new-delegate", "Goma", "--key", successor)
    need(net.cli("roster", "update", "--dir", "HQ", "new-delegate", must=False, show=True).returncode, "not refused")
    for _ in range(2):
        done = net.cli(*reissue, "--office", "HQ", must=False, show=True)
    if done.returncode:
        return f"the advised repeat always fails, and the thief keeps Goma: {done.err}"
    if net.office_in("HQ", "Goma")["key"] != successor:
        return f"the repeat has dropped the new key's successor: {done.out}"


run(test)
