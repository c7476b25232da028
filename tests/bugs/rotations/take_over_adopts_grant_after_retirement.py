"""A routine rotation is "Published", and its handover stays open, since an office was renamed after the export. Only
then does the retired key give Goma's name to a key of its own. The `take-over` that `doctor` asks for must not give
that key Goma's mail. It lists both changes, and closes with only the one that is named.
Control: the take-over comes first.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, within


def test():
    net = Deployment()
    net.found()
    for name in ("HQ", "Goma", "Juba"):
        net.enrol(name)
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.cli("delegate", "rename", "--dir", "delegate", "Juba", "Sake", "--office", "HQ")
    need("Published through" in net.rotate("change.roster").out, "the rotation was not published")
    take_over = "delegate", "take-over", "--dir", "new-delegate", "--office", "HQ"
    if CONTROL:
        net.cli(*take_over, "--adopt-all", show=True)
    key = net.init_office("Thief")
    net.cli("delegate", "succeed", "--dir", "delegate", "Goma", "--key", key, "--out", "late.roster")
    net.cli("roster", "update", "--dir", "HQ", "late.roster", must=False, show=True)
    net.send("HQ", "Goma", b"secret")
    listed = net.cli(*take_over, must=False, show=True).out
    if net.office_in("HQ", "Goma")["key"] == key:
        net.cli("roster", "update", "--dir", "Thief", "HQ")
        net.start("Thief")
        if within(lambda: net.recv("Thief"), 90, 0.5):
            return "a key that was enrolled after its signer's retirement reads Goma's mail"
        return "a key that was enrolled after its signer's retirement is in force"
    if not CONTROL:
        if key not in listed or "Sake" not in listed or "NOT closed" not in listed:
            return "the take-over does not list the grants that wait"
        outcome = net.json(*take_over, "--adopt", "Sake", "--drop-rest")
        if not outcome["closed"] or [it["key"] for it in outcome["dropped"]] != [key]:
            return f"the handover was not closed without the late grant: {outcome}"
    if net.office_in("HQ", "Goma")["key"] == key or not net.office_in("HQ", "Sake"):
        return "the take-over did not adopt just what was named"


run(test)
