"""One side of a cut replaces the relays of the other, and none of its own remembers the settled voters."""

from rig.replaced_side import leaks
from rig.verdict import run

run(lambda: leaks(old_relays_forget=True))
