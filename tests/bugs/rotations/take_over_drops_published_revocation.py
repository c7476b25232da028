"""The new key takes over through Goma. HQ must keep what it saw published. See rig/restored_relays.py."""

from rig.restored_relays import leaks_once_hq_is_back, rotated_past_revocation
from rig.verdict import run, within


def test():
    net = rotated_past_revocation()
    net.cli("delegate", "take-over", "--dir", "new-delegate", "--office", "Goma", show=True, timeout=200)
    if leak := leaks_once_hq_is_back(net, "HQ"):
        return leak
    net.send("HQ", "Goma", b"report")
    if not within(lambda: net.office_in("Goma", "Bunia")["revoked"] and net.recv("Goma"), 90, 0.5):
        return "the offices do not come together by themselves"


run(test)
