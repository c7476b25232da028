"""One side of a cut replaces the relays of the other, which must give it no quorum."""

from rig.replaced_side import leaks
from rig.verdict import run

run(lambda: leaks(old_relays_forget=False))
