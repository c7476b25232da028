"""A network of 0.5 is upgraded, and `delegate first-voters` is run only then. The mail that has waited must arrive.

--control: the step is taken in time.
"""

from rig.mixed import Mixed
from rig.program import release
from rig.verdict import CONTROL, run, until, within


def test():
    net = Mixed(release("0.5"), states_voters=CONTROL)
    net.found(each=3)
    for folder in ("HQ", "Goma"):
        net.enrol(folder)
    net.run("HQ", "Goma")
    net.upgrade(*net.processes, "delegate")
    until(lambda: net.status("Goma").get("links_up") == 9, 90, "Goma does not reach the relays", 0.2)
    net.send("Goma", "HQ", b"waits")
    said = net.json("delegate", "first-voters", "--dir", "delegate", "--office", "HQ")
    if said["stated"] == CONTROL or not said["published"]:
        return f"the step gave {said}"
    if within(lambda: net.recv("HQ"), 90, 0.5) != b"waits":
        return "the mail that waited has not come"


run(test)
