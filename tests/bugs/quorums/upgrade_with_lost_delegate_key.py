"""The delegate's key turns out to be lost once the nodes are upgraded. The root appoints another, that states the first
voters, and the mail that waited must then arrive.

--control: the key is there, and states the voters by files, as the changelog says.
"""

from rig.mixed import Mixed
from rig.program import release
from rig.verdict import CONTROL, run, until, within


def test():
    net = Mixed(release("0.5"), states_voters=False)
    net.found(each=3)
    for folder in ("HQ", "Goma"):
        net.enrol(folder)
    net.run("HQ", "Goma")
    net.cli("roster", "export", "--dir", "HQ", "old.roster")
    net.stop("north-r0")
    net.upgrade("north-r0", "delegate", "root", "new-delegate", "change.roster")
    if CONTROL:
        net.cli("delegate", "first-voters", "--dir", "delegate", "--from", "old.roster", "--out", "voters.roster")
        net.cli("roster", "update", "--dir", "north-r0", "voters.roster")
    net.upgrade(*net.processes)
    net.start("north-r0")
    for folder in ("HQ", "Goma"):
        until(lambda it=folder: net.status(it).get("links_up") == 9, 90, f"{folder} lacks links", 0.2)
    net.send("Goma", "HQ", b"waits")
    if not CONTROL:
        net.cli("roster", "export", "--dir", "HQ", "change.roster")
        net.rotate("change.roster")
        delegate = "--dir", "new-delegate", "--office", "HQ"
        if not (said := net.json("delegate", "first-voters", *delegate)).get("stated") or not said["published"]:
            return f"the step gave {said}"
        if not net.json("delegate", "take-over", *delegate).get("closed"):
            return "the handover cannot be closed"
    if within(lambda: net.recv("HQ"), 90, 0.5) != b"waits":
        return "the mail that waited has not come"


run(test)
