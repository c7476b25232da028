"""HQ closes a routine rotation. A later `attest-stopped` lets the retired key revoke again, so it must say so, and the
take-over that it asks for must end that.
"""

from rig.deployment import Deployment
from rig.verdict import need, run, within


def test():
    net = Deployment()
    net.found(each=3)
    for name in ("HQ", "Goma"):
        net.enrol(name)
    net.run("HQ")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    need("take-over" not in net.rotate("change.roster").out, "the handover is open")
    delegate = "--dir", "new-delegate", "--office", "HQ"
    if "take-over" in net.cli("delegate", "attest-stopped", *delegate, show=True, timeout=200).out:
        net.cli("delegate", "take-over", *delegate, show=True, timeout=200)
    net.revoke_unpublished("--dir", "delegate", "Goma")
    net.cli("roster", "update", "--dir", "HQ", "delegate", must=False, show=True, timeout=200)
    if within(lambda: net.office_in("HQ", "Goma")["revoked"], 10, 0.5):
        return "a key whose handover was closed has revoked Goma, and no command warned of that"


run(test)
