"""An office with uncollected mail is revoked, and gets no successor. A cancel must free its sender's spare.

--control: it is not revoked, so the spare must stay (P30).
"""

from rig.deployment import Deployment, api, state
from rig.verdict import CONTROL, run, until, within


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Goma"):
        net.enrol(folder)
    net.run("HQ", "Goma")
    id = net.send("HQ", "Goma", b"x")
    until(lambda: state("HQ", id)[0] == "delivered", 60, "not delivered")
    net.stop("Goma")
    if not CONTROL:
        net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", "HQ")

    def cancel_frees_it():
        api("HQ", "DELETE", f"/v1/messages/{id}")
        return net.status("HQ")["store"]["outbox_bytes"] == 0

    if CONTROL:
        return cancel_frees_it() and "a cancel erased a spare that may be needed"
    return not within(cancel_frees_it, 20) and "the spare for a revoked office cannot be cancelled"


run(test)
