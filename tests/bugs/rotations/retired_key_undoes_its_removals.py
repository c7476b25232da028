"""While routine rotations are with the root, the old keys end Goma's role and vacate a slot. Once retired, they give
both back. That must not count, even if the new keys catch up from Goma, which never had the removals, and take over.

--control: the retired keys sign nothing.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Deployment()
    net.found(each=4)
    for name in ("HQ", "Goma"):
        net.enrol(name)
    net.cli("delegate", "observer", "--dir", "delegate", "Goma")
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.stop("north-r0")
    removal = "delegate", "observer", "--dir", "delegate", "Goma", "--remove"
    for command in removal, ("operator", "vacate", "--dir", "north", 0):
        need(net.json(*command, "--office", "HQ").get("published"), f"{command} is not published")
    net.cli("network", "change-operator", "change.roster", "north", "--key", net.key("key", "new", "--dir", "new"))
    need("Published through" in net.rotate("change.roster").out, "the rotation is not published")
    for folder in ("new", "Goma"):
        net.cli("roster", "update", "--dir", folder, "change.roster")

    def back():
        roster = net.json("roster", "show", "HQ")
        return roster["observers"] + [it["name"] for it in roster["relays"] if it["name"] == "north-0"]

    need(not back(), "the rotation alone undid a removal")
    if not CONTROL:
        net.cli("delegate", "observer", "--dir", "delegate", "Goma")
        net.cli("operator", "replace", "--dir", "north", 0, "--relay-dir", "north-r0", "--address", "127.0.0.1:7401")
    for office in ("HQ", "Goma"):
        for retired in ("delegate", "north"):
            net.cli("roster", "update", "--dir", office, retired, must=False, show=True, timeout=200)
    if within(back, 10, 0.5):
        return f"retired keys gave back {back()}"

    net.start("Goma")
    until(lambda: net.status("Goma").get("links_up"), 60, "Goma reaches no relay", 0.2)
    for signer, folder in ("delegate", "new-delegate"), ("operator", "new"):
        net.cli("roster", "update", "--dir", folder, "Goma")
        net.cli(signer, "take-over", "--dir", folder, "--office", "HQ", "--drop-rest", show=True, timeout=200)
    if back():
        return f"the take-over gave back {back()}"
    if net.json("roster", "show", "HQ")["warnings"]:
        return "a handover is still open"
    if not within(lambda: not net.json("roster", "show", "Goma")["observers"], 60, 0.5):
        return "Goma never learns of the removal"


run(test)
