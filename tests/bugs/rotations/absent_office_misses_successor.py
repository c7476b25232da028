"""Goma hears that Bunia is revoked, and goes off. Bunia gets a successor, and HQ closes a routine rotation. When Goma
returns, its mail for that successor must arrive with nobody's help.
"""

from rig.deployment import Deployment
from rig.verdict import need, run, until, within


def test():
    net = Deployment()
    net.found(each=3)
    for name in ("HQ", "Goma", "Bunia"):
        net.enrol(name)
    net.run("HQ", "Goma")
    delegate = "--dir", "delegate", "--office", "HQ"
    net.cli("delegate", "revoke", *delegate, "Bunia")
    until(lambda: net.office_in("Goma", "Bunia")["revoked"], 60, "Goma lacks the revocation", 0.2)
    net.stop("Goma")
    net.cli("delegate", "succeed", *delegate, "Bunia", "--key", net.init_office("next"))
    net.cli("delegate", "rename", *delegate, "Bunia", "Ituri")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    need("take-over" not in net.rotate("change.roster").out, "the handover is open")
    net.cli("roster", "update", "--dir", "next", "HQ")
    for name in ("Goma", "next"):
        net.start(name)
    until(lambda: net.office_in("Goma", "Ituri"), 60, "Goma does not catch up", 0.2)
    id = net.send("Goma", "Ituri", b"report")
    if not within(lambda: net.recv("next"), 90, 0.5):
        return f"Goma's mail waits as {net.message('Goma', id)['reason']}"


run(test)
