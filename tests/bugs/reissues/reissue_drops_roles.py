"""The old delegate key allows a mailbox and names an observer after the rotation was drafted. The new key reissues
without --office. Nodes should refuse that, and instead drop both. A second reissue with --office does not bring them
back. Control: the first reissue has --office.
"""

from rig.deployment import Deployment
from rig.node import configure
from rig.verdict import CONTROL, run, say, until, within


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Goma", "Bunia"):
        net.enrol(folder)
    net.run("HQ", "Goma", "Bunia")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.cli("delegate", "mailbox", "--dir", "delegate", "HQ", "--for", "Goma", "--office", "HQ", show=True)
    net.cli("delegate", "observer", "--dir", "delegate", "HQ", "--office", "HQ", show=True)
    net.stop("Goma")
    configure("Goma", 'mailbox = "HQ"')
    net.start("Goma")
    net.ready("Goma")
    net.stop("Goma")
    first = net.send("Bunia", "Goma", b"one")
    until(lambda: net.message("Bunia", first)["state"] == "held", 60, "not held", 0.5)
    net.rotate("change.roster")
    if not CONTROL:
        net.cli("delegate", "reissue", "--adopt-all", "--dir", "new-delegate", "--out", "re.roster", show=True)
        net.cli("roster", "update", "--dir", "HQ", "re.roster", must=False, show=True)
    net.cli("delegate", "reissue", "--adopt-all", "--dir", "new-delegate", "--office", "HQ", show=True)
    second = net.send("Bunia", "Goma", b"two")
    is_held = within(lambda: net.message("Bunia", second)["state"] == "held", 40, 0.5)
    say([(it["state"], it["reason"]) for it in (net.message("Bunia", id) for id in (first, second))])
    fleet = net.cli("fleet", "--dir", "HQ", must=False, show=True)
    if not is_held or fleet.returncode:
        return f"it dropped what it had not seen: mailbox works: {bool(is_held)}, observer: {not fleet.returncode}"


run(test)
