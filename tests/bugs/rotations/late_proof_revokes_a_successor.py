"""Bunia is revoked, Goma hears of that and goes off, and Bunia gets a successor. The delegate's key then turns out to
be stolen, and is rotated with `--stolen-since` a roster from before all this. As the guide says, the new key takes
over and grants the successor again. Goma's return must not take that away.

--control: Goma goes off only after the first succession.
"""

from rig.deployment import Deployment, post
from rig.verdict import CONTROL, run, say, until, within


def test():
    net = Deployment()
    net.found(each=3)
    for name in ("HQ", "Goma", "Bunia"):
        net.enrol(name)
    net.run("HQ", "Goma")

    def goma_hears(is_revoked):
        until(lambda: net.office_in("Goma", "Bunia")["revoked"] == is_revoked, 60, "Goma has not heard", 0.2)
        until(lambda: net.status("Goma")["roster_published"], 60, "Goma has not seen it published", 0.2)
        net.stop("Goma")

    net.cli("roster", "export", "--dir", "HQ", "good.roster")
    net.cli("delegate", "revoke", "--dir", "delegate", "Bunia", "--office", "HQ")
    if not CONTROL:
        goma_hears(is_revoked=True)
    succession = "Bunia", "--key", net.init_office("successor"), "--office", "HQ"
    net.cli("delegate", "succeed", "--dir", "delegate", *succession)
    if CONTROL:
        goma_hears(is_revoked=False)
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster", "--stolen-since", "good.roster")
    net.cli("delegate", "take-over", "--dir", "new-delegate", "--office", "HQ", show=True)
    net.cli("delegate", "succeed", "--dir", "new-delegate", *succession, show=True)
    net.cli("roster", "update", "--dir", "successor", "new-delegate")
    net.start("successor")
    net.ready("successor")
    net.send("successor", "HQ", b"back at work")
    until(lambda: net.recv("HQ"), 60, "the successor's mail does not arrive", 0.2)

    net.start("Goma")
    net.ready("Goma")
    if within(lambda: net.office_in("HQ", "Bunia")["revoked"], 10, 0.2):
        say(post("successor", "HQ", b"report"))
        return "since Goma has returned, the successor is revoked at HQ too"


run(test)
