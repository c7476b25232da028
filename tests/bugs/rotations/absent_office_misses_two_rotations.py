"""Goma hears that the old key has revoked Bunia, and goes off. The new key brings Bunia back at its take-over, and HQ
closes a later, routine rotation. When Goma returns, its mail for Bunia must arrive with nobody's help.

--control: there is no second rotation.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Deployment()
    net.found(each=3)
    for name in ("HQ", "Goma", "Bunia"):
        net.enrol(name)
    net.run("HQ", "Goma")
    net.cli("roster", "export", "--dir", "HQ", "first.roster")
    net.cli("delegate", "revoke", "--dir", "delegate", "Bunia", "--office", "HQ")
    until(lambda: net.office_in("Goma", "Bunia")["revoked"], 60, "Goma lacks the revocation", 0.2)
    net.stop("Goma")
    net.rotate("first.roster")
    net.cli("delegate", "take-over", "--dir", "new-delegate", "--office", "HQ", "--bring-back", "Bunia", show=True)
    need(not net.office_in("HQ", "Bunia")["revoked"], "Bunia is not back")
    if not CONTROL:
        net.cli("roster", "export", "--dir", "HQ", "second.roster")
        need("take-over" not in net.rotate("second.roster", folder="third-delegate").out, "the handover is open")
    for name in ("Goma", "Bunia"):
        net.start(name)
    until(lambda: net.status("Goma").get("links_up"), 60, "Goma reaches no relay", 0.2)
    id = net.send("Goma", "Bunia", b"report")
    if not within(lambda: net.recv("Bunia"), 90, 0.5):
        return f"Goma keeps a revocation that the new key has dropped: {net.message('Goma', id)['reason']}"


run(test)
