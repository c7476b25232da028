# Expected to fail: camp 10
"""The Arabic and Persian digit zero is dropped from names, so mail for "Camp 10" goes to "Camp 1", and revoking one
revokes the other. Control: the same names with the digits 1 and 0 of ASCII.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, within


def test():
    net = Deployment()
    one, ten = ("مخيم 1", "مخيم 10") if CONTROL else ("مخيم \u0661", "مخيم \u0661\u0660")
    net.found()
    net.enrol("HQ")
    net.cli("delegate", "enrol", "--dir", "delegate", one, "--key", net.init_office("one"))
    net.run("HQ", "one")
    bugs, secret = [], b"for camp ten"
    net.cli("send", "--dir", "HQ", "--to", ten, given=secret, must=False, show=True)
    if within(lambda: net.recv("one"), 6, step=0.2) == secret:
        bugs.append("camp 1 read the mail that was addressed to camp 10")
    if net.cli(
        "delegate", "enrol", "--dir", "delegate", ten, "--key", net.init_office("ten"), must=False, show=True
    ).returncode:
        bugs.append("camp 10 cannot be enrolled")
    net.cli("delegate", "revoke", "--dir", "delegate", ten, must=False, show=True)
    if net.office_in("delegate", one)["revoked"]:
        bugs.append("revoking camp 10 revoked camp 1")
    return "; ".join(bugs)


run(test)
