"""Relays of 0.4 leave no trace of a run, so a fleet in which one was replaced looks like a side that an old command
rebuilt. Mail waits after its upgrade, and moves once the delegate attests it.
"""

from rig.mixed import Mixed
from rig.program import release
from rig.verdict import run, until, within


def test():
    net = Mixed(release("0.4"))
    net.found(each=3)
    net.relays["north"][0] = "north-new"
    net.cli("operator", "replace", "--dir", "north", 0, "--relay-dir", "north-new", "--address", net.address())
    net.cli("roster", "update", "--dir", "delegate", "north")
    for folder in ("HQ", "Goma"):
        net.enrol(folder)
    for folder in (*net.all_relays(), "HQ", "Goma"):
        net.cli("roster", "update", "--dir", folder, "delegate")
        net.upgrade(folder)
        net.start(folder)
    until(lambda: net.status("HQ").get("links_up") == 9, 120, "HQ does not reach the relays", 0.2)
    # What this version has written in their folders must not pass for a run of 0.5.
    net.upgrade("delegate", *net.all_relays())
    until(lambda: net.status("HQ").get("links_up") == 9, 120, "HQ does not reach the relays again", 0.2)
    if within(lambda: net.status("HQ")["rules_confirmed"], 10, 0.2):
        return "the relays took their roster's fleet for settled"
    net.cli("delegate", "attest-stopped", "--dir", "delegate", "--office", "HQ", show=True, timeout=200)
    if not net.arrives("Goma", "HQ", 120):
        return "no mail moves after the attestation"


run(test)
