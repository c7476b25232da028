"""A network of 0.5 is upgraded without `delegate first-voters`. Its mail must wait, `status` and `doctor` must name
the cure, and the mail must arrive once it is run. Neither a repeat nor a new key may state voters again.

--control: the step is taken in time.
"""

from rig.mixed import Mixed
from rig.program import release
from rig.verdict import CONTROL, run, until, within

STEP = "splitmesh delegate attest-stopped --dir DELEGATE --office OFFICE"


def test():
    net = Mixed(release("0.5"), states_voters=CONTROL)
    net.found(each=3)
    for folder in ("HQ", "Goma"):
        net.enrol(folder)
    net.run("HQ", "Goma")
    net.upgrade(*net.processes, "delegate", "root", "new-delegate", "change.roster")
    until(lambda: net.status("Goma").get("links_up") == 9, 90, "Goma does not reach the relays", 0.2)
    id = net.send("Goma", "HQ", b"waits")

    def state(delegate):
        return net.json("delegate", "first-voters", "--dir", delegate, "--office", "HQ")

    if not CONTROL:
        if not within(lambda: net.message("Goma", id)["reason"] == "no_quorum", 60, 0.5):
            return f"with no voters, mail reads {net.message('Goma', id)}"
        for asked in ("status", "--dir", "Goma"), ("doctor", "--dir", "HQ"), ("doctor", "--dir", "north-r0"):
            if not within(lambda asked=asked: STEP in net.cli(*asked, must=False, show=True).out, 60, 2):
                return f"{asked} does not say what to run"
        if not (said := net.json("delegate", "attest-stopped", "--dir", "delegate", "--office", "HQ"))["published"]:
            return f"the step gave {said}"
    if within(lambda: net.recv("HQ"), 90, 0.5) != b"waits":
        return "the mail that waited has not come"
    if state("delegate")["stated"]:
        return "a repeat stated voters again"
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.rotate("change.roster")
    if state("new-delegate").get("stated"):
        return "the next key stated voters again"


run(test)
