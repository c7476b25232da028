"""A thief of the root's file and of Goma, which it was exported from, closes the handover without Bunia's revocation.
HQ has published that, so it must stay in force when the thief's roster, `closed.roster`, is carried to other folders.

--control: that roster has the rotation and no closing.
"""

import os
import shutil

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, until, within


def close_early(net):
    """Copies of the relays stand in for a thief's own program, which would ask no quorum."""
    nodes = *net.all_relays(), "Goma"
    for folder in nodes:
        shutil.copytree(folder, f"{folder}.kept")
    net.run("Goma")
    net.cli("roster", "export", "--dir", "Goma", "rotation.roster")
    need("Published through" in net.rotate("rotation.roster", through="Goma").out, "the copies did not publish")
    for folder in nodes:
        net.stop(folder)
    net.cli("roster", "export", "--dir", "new-delegate" if CONTROL else "Goma", "closed.roster")
    need(CONTROL or not net.json("roster", "show", "closed.roster")["warnings"], "the handover is open")
    for folder in nodes:
        shutil.rmtree(folder)
        os.rename(f"{folder}.kept", folder)


def leaks(carry):
    net = Deployment()
    net.found(each=3)
    for folder in ("HQ", "Goma", "Bunia"):
        net.enrol(folder)
    close_early(net)
    net.run("HQ")
    revoke = net.cli("delegate", "revoke", "--dir", "delegate", "#2", "--office", "HQ", show=True)
    need("Published through" in revoke.out, "the revocation is not published")

    def holds_revocation(folder):
        return net.office_in(folder, "Bunia")["revoked"]

    def is_confirmed_since_rotation():
        return net.json("roster", "show", "HQ")["charter"] == 2 and net.status("HQ")["rules_confirmed"]

    until(lambda: all(map(holds_revocation, ("HQ", *net.all_relays()))), 60, "a node lacks the revocation", 0.2)
    carry(net)
    until(is_confirmed_since_rotation, 120, "HQ is not confirmed under the new charter", 0.2)
    if not within(lambda: not holds_revocation("HQ"), 30, 0.2):
        return None
    net.cli("roster", "update", "--dir", "Bunia", "HQ")
    net.start("Bunia")
    net.send("HQ", "Bunia", b"secret")
    is_read = within(lambda: net.recv("Bunia"), 60, 0.5)
    return "a published revocation is undone" + (", and the seized office read new mail" if is_read else "")


def replace_relays_and_attest(net, through="HQ"):
    """The operators catch up from the thief's roster, and replace their relays. The delegate attests the new ones."""
    net.stop("HQ")
    for operator, earlier in zip(net.relays, ("closed.roster", *net.relays), strict=False):
        net.cli("roster", "update", "--dir", operator, earlier)
        for slot, old in enumerate(net.relays[operator]):
            new = net.relays[operator][slot] = f"{operator}-new{slot}"
            net.cli("operator", "replace", "--dir", operator, slot, "--relay-dir", new, "--address", net.address())
            net.stop(old)
    offices = sorted({"HQ", through})
    for folder in (*net.all_relays(), *offices):
        net.cli("roster", "update", "--dir", folder, "east")
        net.start(folder)
    until(lambda: all(net.status(it).get("links_up") == 9 for it in offices), 120, "a new relay is not reached", 0.2)
    net.cli("delegate", "attest-stopped", "--dir", "new-delegate", "--office", through, must=False, show=True)
