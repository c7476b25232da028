# Expected to fail: a published revocation is undone
"""The operators catch up from a roster with a thief's closing, and replace their relays. Mail waits, and the delegate
attests the new ones, as `doctor` advises. See rig/early_closing.py.
"""

from rig.early_closing import leaks
from rig.verdict import run, until


def replace_relays_and_attest(net):
    net.stop("HQ")
    for operator, earlier in zip(net.relays, ("closed.roster", *net.relays), strict=False):
        net.cli("roster", "update", "--dir", operator, earlier)
        for slot, old in enumerate(net.relays[operator]):
            new = net.relays[operator][slot] = f"{operator}-new{slot}"
            net.cli("operator", "replace", "--dir", operator, slot, "--relay-dir", new, "--address", net.address())
            net.stop(old)
    for folder in (*net.all_relays(), "HQ"):
        net.cli("roster", "update", "--dir", folder, "east")
        net.start(folder)
    until(lambda: net.status("HQ").get("links_up") == 9, 120, "HQ does not reach the new relays", 0.2)
    net.cli("delegate", "attest-stopped", "--dir", "new-delegate", "--office", "HQ", must=False, show=True)


run(lambda: leaks(replace_relays_and_attest))
