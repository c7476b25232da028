"""Half of the relays have been replaced since the delegate's attestation, and none remembers later voters: first as the
network has never run, and then as all lose their `voters` file. One side of a split would look the same, as in
forgetful_side_founds_itself.py. So mail must wait, `doctor` must name `attest-stopped`, and that must end the wait.

--control: no relay is replaced, and no mail may wait.
"""

from pathlib import Path

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, until, within

OFFICES = "HQ", "Goma"


def replace(net, operator, slot):
    old = net.relays[operator][slot]
    new = net.relays[operator][slot] = f"{old}n"
    net.cli("operator", "replace", "--dir", operator, slot, "--relay-dir", new, "--address", net.address())
    net.cli("roster", "update", "--dir", "delegate", operator)
    if old in net.processes:
        net.stop(old)
        net.start(new)
        net.cli("roster", "update", "--dir", "HQ", operator, timeout=200)
        until(lambda: net.status("HQ").get("links_up") == 12, 60, "HQ does not reach a new relay", 0.2)
        until(lambda: net.status("HQ").get("roster_published"), 60, "a replacement is not published", 0.2)


def replace_half(net):
    for operator in () if CONTROL else ("north", "south"):
        for slot in range(3):
            replace(net, operator, slot)


def wrong_start(net):
    for folder in (*net.all_relays(), *OFFICES):
        net.cli("roster", "update", "--dir", folder, "delegate")
        net.start(folder)
    until(lambda: net.status("Goma").get("links_up") == 12, 90, "Goma does not reach the relays", 0.2)
    id = net.send("Goma", "HQ", b"waits")
    if not CONTROL:
        if within(lambda: net.recv("HQ"), 10, 0.5):
            return "mail moves by relays that no quorum has let in"
        if not within(lambda: net.message("Goma", id)["reason"] == "no_quorum", 60, 0.5):
            return f"the mail reads {net.message('Goma', id)}"
        if not within(lambda: "attest-stopped" in net.cli("doctor", "--dir", "Goma", must=False).out, 60, 1):
            return f"`doctor` does not say what to run: {net.status('Goma')['why_not']}"
        net.cli("delegate", "attest-stopped", "--dir", "delegate", "--office", "HQ", timeout=200)
    if within(lambda: net.recv("HQ"), 90, 0.5) != b"waits":
        return "the mail does not come"


def test():
    net = Deployment()
    net.found(("north", "south", "east", "west"), each=3)
    for folder in OFFICES:
        net.enrol(folder)
    replace_half(net)
    if wrong := wrong_start(net):
        return f"at the first start, {wrong}"
    replace_half(net)
    for folder in list(net.processes):
        net.stop(folder)
    for relay in net.all_relays():
        Path(relay, "voters").unlink(missing_ok=True)
    if wrong := wrong_start(net):
        return f"with the voters forgotten, {wrong}"


run(test)
