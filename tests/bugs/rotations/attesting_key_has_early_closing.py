"""As new_relays_carry_early_closing.py, but the delegate's folder has taken the thief's closing too."""

from rig.early_closing import leaks, replace_relays_and_attest
from rig.verdict import run


def carry(net):
    net.cli("roster", "update", "--dir", "new-delegate", "closed.roster")
    replace_relays_and_attest(net)


run(lambda: leaks(carry))
