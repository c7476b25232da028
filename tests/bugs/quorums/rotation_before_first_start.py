"""The delegate's key is rotated between the first enrolment and the first start. The relays are those that the old key
attested, so the network must begin.

--control: the key is not rotated.
"""

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, until, within


def test():
    net, delegate = Deployment(), "delegate" if CONTROL else "new-delegate"
    net.found(each=3)
    for folder in ("HQ", "Goma"):
        net.enrol(folder)
    if not CONTROL:
        net.cli("roster", "update", "--dir", "HQ", "delegate")
        net.cli("roster", "export", "--dir", "HQ", "change.roster")
        net.draft_rotation("change.roster")
    for folder in (*net.all_relays(), "HQ", "Goma"):
        net.cli("roster", "update", "--dir", folder, delegate)
        net.start(folder)
    until(lambda: net.status("Goma").get("links_up") == 9, 90, "Goma does not reach the relays", 0.2)
    id = net.send("Goma", "HQ", b"first")
    if not within(lambda: net.recv("HQ"), 90 if CONTROL else 30, 0.5):
        reason = net.message("Goma", id)["reason"]
        net.cli("delegate", "attest-stopped", "--dir", delegate, "--office", "HQ", timeout=200)
        until(lambda: net.recv("HQ"), 90, "`attest-stopped` does not end the wait", 0.5)
        return f"mail waited as {reason} until `attest-stopped`"


run(test)
