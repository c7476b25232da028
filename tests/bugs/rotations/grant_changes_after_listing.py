"""`take-over` lists a new office. Before it is adopted, the retired key gives that office another key, or a role. No
way of naming it may adopt what was not listed. Control: the retired key signs nothing more.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    honest, false = net.init_office("Yambio"), net.init_office("Thief")
    net.cli("delegate", "enrol", "--dir", "delegate", "Yambio", "--key", honest, "--office", "HQ")
    net.rotate("change.roster")
    take_over = "delegate", "take-over", "--dir", "new-delegate", "--office", "HQ"
    need(honest in net.cli(*take_over, show=True).out, "the grant is not listed")

    def sign_late(*change):
        if not CONTROL:
            net.cli("delegate", *change, "--dir", "delegate", "--out", "late.roster")
            net.cli("roster", "update", "--dir", "HQ", "late.roster", must=False, show=True)

    sign_late("observer", "Yambio")
    net.cli(*take_over, "--adopt", honest, must=False, show=True)
    if net.json("roster", "show", "new-delegate")["observers"]:
        return "a role that was never listed is adopted"
    sign_late("succeed", "Yambio", "--key", false)
    for choice in (["--adopt", "Yambio"], ["--adopt-all"]) * 2:
        net.cli(*take_over, *choice, must=False, show=True)
        office = net.office_in("new-delegate", "Yambio")
        if office["key"] == false and not office["revoked"]:
            return "a key that was never listed is adopted"
    net.cli(*take_over)
    if not net.json(*take_over, "--adopt-all")["closed"]:
        return "what was listed afresh cannot be adopted"


run(test)
