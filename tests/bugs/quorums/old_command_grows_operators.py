"""An upgraded network is cut. Three operators of one relay or none are with Goma, and two large ones have the quorum
with HQ. The three then add relays with 0.5's command, which must give their side no quorum.
"""

from rig.island import island, sh
from rig.mixed import Mixed
from rig.program import release
from rig.verdict import CONTROL, need, run


def test():
    there, net, small, large = island(), Mixed(release("0.5")), ("north", "south", "east"), ("west", "centre")

    def host(name):
        return "10.9.0.2" if name in large else "10.9.0.1"

    def grow(operators):
        for name, earlier in zip(operators, ("change.roster", *operators), strict=False):
            net.cli("roster", "update", "--dir", name, earlier)
            for folder in (f"{name}-new{number}" for number in range(5)):
                net.relays[name].append(folder)
                net.cli("operator", "add", "--dir", name, "--relay-dir", folder, "--address", net.address(host(name)))
        net.cli("roster", "export", "--dir", operators[-1], "change.roster")

    def is_published(seized, office):
        revoke = "delegate", "revoke", "--dir", "delegate", seized, "--office", office
        return "Published through" in net.cli(*revoke, must=False, show=True, timeout=200).out

    net.found((*small[:2], *large), each=1, host=host)
    net.cli("roster", "export", "--dir", "delegate", "change.roster")
    for name in net.relays:
        net.cli("network", "change-operator", "change.roster", name, "--slots", 6)
    key = net.key("key", "new", "--dir", "east")
    net.cli("network", "add-operator", "change.roster", "east", "--key", key, "--slots", 6)
    net.relays["east"] = []
    net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
    grow(large)
    net.cli("roster", "update", "--dir", "delegate", "change.roster")
    net.prefix = dict.fromkeys(("HQ", *net.relays["west"], *net.relays["centre"]), there)
    for folder in ("HQ", "Goma", "Bunia", "Juba"):
        net.enrol(folder)
    net.run("HQ", "Goma")
    net.upgrade(*net.processes, "delegate")
    net.ready("HQ")
    sh("ip", "link", "set", "v0", "down")
    if not CONTROL:
        grow(small)
    for folder in ("Goma", *(relay for name in small for relay in net.relays[name])):
        if folder in net.processes:
            net.stop(folder)
        net.cli("roster", "update", "--dir", folder, "change.roster")
        net.upgrade(folder)
        net.cli("roster", "update", "--dir", folder, "delegate")
        net.start(folder)
    need(is_published("#2", "HQ"), "the true quorum did not publish")
    if is_published("#3", "Goma"):
        return "both sides publish, so each has a quorum"


run(test)
