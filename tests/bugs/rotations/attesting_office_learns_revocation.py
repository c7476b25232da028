"""The attesting office and the delegate's folder have the thief's closing, and never had the revocation. They must
learn it from HQ, and a take-over through that office must keep it. See rig/early_closing.py.
"""

from rig.early_closing import leaks, replace_relays_and_attest
from rig.verdict import run, within


def test():
    has_learnt = []

    def carry(net):
        net.cli("roster", "update", "--dir", "new-delegate", "closed.roster")
        replace_relays_and_attest(net, through="Goma")
        has_learnt.append(within(lambda: net.office_in("Goma", "Bunia")["revoked"], 60, 0.2))
        net.cli("delegate", "take-over", "--dir", "new-delegate", "--office", "Goma", show=True, timeout=200)

    return leaks(carry) or (None if all(has_learnt) else "the attesting office does not learn the revocation")


run(test)
