"""While an operator's rotation is with the root, its old key replaces a relay. The new key has no office: it adopts
that from a relay's roster. The replaced relay must never be back, and handing in the root's file again must retire the
old key. Control: no relay is replaced.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, until, within


def test():
    net = Deployment()
    net.found()
    for name in ("HQ", "Goma"):
        net.enrol(name)
    net.run("HQ", "Goma")

    def holder(folder, slot=0):
        relays = net.json("roster", "show", folder)["relays"]
        return next((it["key"] for it in relays if (it["operator"], it["slot"]) == ("north", slot)), None)

    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.cli("network", "change-operator", "change.roster", "north", "--key", net.key("key", "new", "--dir", "new"))
    net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
    first = wanted = holder("HQ")
    if not CONTROL:
        net.stop("north-r0")
        net.cli("roster", "update", "--dir", "north", "south-r0")
        wanted = net.json("operator", "replace", "--dir", "north", 0, "--relay-dir", "next")["key"]
        net.relays["north"][0] = "next"
        net.start("next")
        until(lambda: holder("HQ") == wanted == holder("south-r0"), 90, "the new relay did not spread", 0.5)
    net.cli("roster", "update", "--dir", "HQ", "change.roster", show=True, timeout=200)
    if not CONTROL and holder("HQ") == first:
        return "the rotation brought a replaced relay back"
    for source in ("change.roster", "south-r0"):
        net.cli("roster", "update", "--dir", "new", source)
    net.cli("operator", "take-over", "--adopt-all", "--dir", "new", "--out", "adopted.roster", show=True)
    for file in ("adopted.roster", "change.roster"):
        net.cli("roster", "update", "--dir", "HQ", file, show=True, timeout=200)
    if not within(lambda: net.status("Goma")["links_up"] == 18 and holder("Goma") == wanted, 120, 0.5):
        return "the adopted relay does not serve"
    net.cli("operator", "vacate", "--dir", "north", 1, "--out", "late.roster")
    net.cli("roster", "update", "--dir", "HQ", "late.roster", show=True, timeout=200)
    if not holder("HQ", 1) or net.json("roster", "show", "HQ")["warnings"]:
        return "the old key is not retired"


run(test)
