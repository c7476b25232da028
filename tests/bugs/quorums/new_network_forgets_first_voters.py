"""A new network is started without the step that its first enrolment prints. Its mail must wait, `status` must name a
cure, and the mail must arrive after that. --control: the printed step is taken late instead.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, until, within


def test():
    net = Deployment()
    net.found(each=3)
    net.has_begun = True
    for name in ("HQ", "Goma"):
        net.enrol(name)
    for folder in (*net.all_relays(), "HQ", "Goma"):
        net.cli("roster", "update", "--dir", folder, "delegate")
        net.start(folder)
    until(lambda: net.status("Goma").get("links_up") == 9, 60, "Goma does not reach the relays", 0.2)
    id = net.send("Goma", "HQ", b"waits")
    if not within(lambda: net.message("Goma", id)["reason"] == "no_quorum", 60, 0.5):
        return f"with no voters, mail reads {net.message('Goma', id)}"
    if not within(lambda: "delegate attest-stopped" in net.cli("status", "--dir", "Goma", must=False).out, 60, 1):
        return "`status` does not say what to run"
    step = ("first-voters", "--from", "delegate") if CONTROL else ("attest-stopped",)
    net.cli("delegate", *step, "--dir", "delegate", "--office", "HQ", show=True)
    if within(lambda: net.recv("HQ"), 90, 0.5) != b"waits":
        return "the mail that waited has not come"


run(test)
