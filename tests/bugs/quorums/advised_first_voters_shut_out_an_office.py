"""0.6.0 founds a network with no anchor, and rotates the delegate's key while Goma is off. After the upgrade, two of
four operators are out for a while, and the delegate does as `doctor` says. Once all are back, Goma's mail must move.

--control: there is no rotation.
"""

from pathlib import Path

from rig.mixed import Mixed
from rig.program import PROGRAM, release, spawn
from rig.verdict import CONTROL, run, until


def test():
    net, delegate = Mixed(release("0.6"), states_voters=False), "delegate" if CONTROL else "new-delegate"
    net.found(("north", "south", "east", "west"))
    net.enrol("HQ")
    net.enrol("Goma")
    net.run("HQ", "Goma")
    net.stop("Goma")
    if not CONTROL:
        net.cli("roster", "export", "--dir", "HQ", "change.roster")
        net.rotate("change.roster")
        net.cli("delegate", "take-over", "--dir", delegate, "--office", "HQ")

    for folder in list(net.processes):
        net.stop(folder)
    net.upgrade(*net.all_relays(), "HQ", "Goma", delegate)
    for folder in (*net.relays["north"], *net.relays["west"], "HQ"):
        net.start(folder)
    until(lambda: net.status("HQ").get("links_up") == 12, 60, "HQ lacks its links", 0.2)
    if "first-voters" in net.cli("doctor", "--dir", "HQ", must=False, show=True).out:
        before = Path(delegate, "roster").read_bytes()
        # It would wait a minute for a quorum.
        spawn([PROGRAM, "delegate", "first-voters", "--dir", delegate, "--office", "HQ"])
        until(lambda: Path(delegate, "roster").read_bytes() != before, 30, "nothing was signed")
    for folder in (*net.relays["south"], *net.relays["east"]):
        net.start(folder)
    until(lambda: net.status("HQ").get("roster_published"), 90, "the network has not recovered", 0.2)

    net.start("Goma")
    until(lambda: net.status("Goma").get("links_up"), 60, "Goma reaches no relay", 0.2)
    if not net.arrives("Goma", "HQ", 40):
        return "after the advised `first-voters`, an office that was off believes no relay, and its mail waits"


run(test)
