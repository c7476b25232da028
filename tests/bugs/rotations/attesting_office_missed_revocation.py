"""As new_relays_carry_early_closing.py, but the delegate attests through an office that never had the revocation."""

from rig.early_closing import leaks, replace_relays_and_attest
from rig.verdict import run

run(lambda: leaks(lambda net: replace_relays_and_attest(net, through="Goma")))
