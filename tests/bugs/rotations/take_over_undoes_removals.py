"""While routine rotations are with the root, the old keys make Goma an observer, and replace a relay. The rotations
are handed in, and the new keys take both away again. Their `take-over` must bring neither back. Control: the take-overs
come first.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, run


def test():
    net = Deployment()
    net.found()
    for name in ("HQ", "Goma"):
        net.enrol(name)
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.cli("delegate", "observer", "--dir", "delegate", "Goma", "--office", "HQ")
    relay = net.json("operator", "replace", "--dir", "north", 0, "--relay-dir", "next", "--office", "HQ")["key"]
    net.cli("network", "change-operator", "change.roster", "north", "--key", net.key("key", "new", "--dir", "new"))
    net.rotate("change.roster")
    net.cli("roster", "update", "--dir", "new", "change.roster")
    delegate, operator = (("--dir", folder, "--office", "HQ") for folder in ("new-delegate", "new"))

    def take_over():
        net.cli("delegate", "take-over", "--adopt-all", *delegate, show=True)
        net.cli("operator", "take-over", "--adopt-all", *operator, show=True)

    if CONTROL:
        take_over()
    net.cli("delegate", "observer", *delegate, "Goma", "--remove", show=True)
    net.cli("operator", "vacate", *operator, 0, show=True)
    take_over()
    roster = net.json("roster", "show", "HQ")
    back = roster["observers"] + [it["name"] for it in roster["relays"] if it["key"] == relay]
    if back:
        return f"the take-over brought back what the new keys had taken away: {back}"


run(test)
