"""Goma is off during a rotation that HQ closes, and is then given the retired key's revocation of HQ. It keeps that,
and must drop it once the new key takes over, though the handover was closed at HQ already.
"""

from rig.deployment import Deployment
from rig.verdict import need, run, until, within


def test():
    net = Deployment()
    net.found(each=3)
    for folder in ("HQ", "Goma"):
        net.enrol(folder)
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "rotation.roster")
    need("Published through" in net.rotate("rotation.roster").out, "the rotation is not published")
    net.revoke_unpublished("--dir", "delegate", "HQ")
    net.cli("roster", "update", "--dir", "Goma", "delegate")
    net.start("Goma")
    until(lambda: net.json("roster", "show", "Goma")["charter"] == 2, 60, "Goma does not hear of the rotation", 0.2)
    if within(lambda: not net.office_in("Goma", "HQ")["revoked"], 15, 0.2):
        return "an office's closing has dropped a revocation"
    if "take-over" not in net.cli("doctor", "--dir", "Goma", must=False, show=True).out:
        return "the doctor does not name the cure"
    net.cli("delegate", "take-over", "--dir", "new-delegate", "--office", "HQ", show=True, timeout=200)
    if not within(lambda: not net.office_in("Goma", "HQ")["revoked"], 60, 0.2):
        return "a retired key's revocation outlasts the take-over"
    net.send("Goma", "HQ", b"report")
    if not within(lambda: net.recv("HQ"), 60, 0.5):
        return "HQ gets no mail"


run(test)
