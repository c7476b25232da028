"""Goma sees Bunia's revocation published, and goes off. `revoke`, which is safe to repeat, is run four more times with
`--out`, and Bunia gets a successor. The delegate's key is then rotated and taken over, as the guide says. When Goma
returns, its mail must arrive with nobody's help.

--control: `revoke` is not repeated.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Deployment()
    net.found(each=3)
    for name in ("HQ", "Goma", "Bunia"):
        net.enrol(name)
    net.run("HQ", "Goma")
    bunia = "--dir", "delegate", "Bunia", "--office", "HQ"
    net.cli("delegate", "revoke", *bunia)
    until(lambda: net.office_in("Goma", "Bunia")["revoked"], 60, "Goma lacks the revocation", 0.2)
    until(lambda: net.status("Goma")["roster_published"], 60, "Goma has not seen it published", 0.2)
    net.stop("Goma")
    for _ in range(0 if CONTROL else 4):
        net.revoke_unpublished("--dir", "delegate", "Bunia", "--out", "revoked.roster")
    net.cli("delegate", "succeed", *bunia, "--key", net.init_office("successor"))
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster")
    net.cli("delegate", "take-over", "--dir", "new-delegate", "--office", "HQ", show=True)

    net.start("Goma")
    until(lambda: net.status("Goma").get("links_up"), 60, "Goma reaches no relay", 0.2)
    id = net.send("Goma", "HQ", b"report")
    if not within(lambda: net.recv("HQ"), 45, 0.5):
        need(net.office_in("Goma", "Bunia")["revoked"], "the mail waits for another reason")
        return f"Goma refuses the take-over, and all its mail waits as {net.message('Goma', id)['reason']}"


run(test)
