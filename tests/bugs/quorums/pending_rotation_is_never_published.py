"""Under 0.4 an operator's key is rotated, and has yet to reissue: "what it signed stands". All are then
upgraded. A revocation must still be published. Control: the new key has reissued.
"""

import time

from rig.mixed import Mixed
from rig.program import release
from rig.verdict import CONTROL, run


def test():
    net = Mixed(release("0.4"))
    net.found()
    for folder in ("HQ", "Goma"):
        net.enrol(folder)
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.cli("network", "change-operator", "change.roster", "north", "--key", net.key("key", "new", "--dir", "new"))
    net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
    for folder in ("HQ", "new"):
        net.cli("roster", "update", "--dir", folder, "change.roster")
    if CONTROL:
        net.cli("operator", "reissue", "--dir", "new", "--office", "HQ", show=True)
    time.sleep(5)
    net.upgrade(*net.all_relays(), "HQ", "delegate")
    net.ready("HQ")
    said = net.cli("delegate", "revoke", "--dir", "delegate", "--office", "HQ", "Goma", must=False, show=True).out
    have_it = sum(net.office_in(relay, "Goma")["revoked"] for relay in net.all_relays())
    problems = [it["problem"] for it in net.json("doctor", "--dir", "HQ")["findings"] if it["problem"]]
    if "Published through" not in said:
        return f"{have_it} of 18 relays have the revocation, it is called unpublished, and `doctor` says {problems}"


run(test)
