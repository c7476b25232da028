# Expected to fail: the seized office read new mail
# Takes minutes.
"""Only HQ's side of a cut is upgraded. The other runs 0.5, where added relays count at once. See rig/added_side.py."""

from rig.added_side import leaks
from rig.mixed import Mixed
from rig.program import release
from rig.verdict import run


def test():
    net = Mixed(release("0.5"))
    return leaks(net, before_cut=lambda: net.upgrade(*net.all_relays(), "HQ", "delegate"))


run(test)
