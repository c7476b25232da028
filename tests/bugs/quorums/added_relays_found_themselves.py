# Takes minutes.
"""One side of a cut adds more relays than the network had, which must give it no quorum."""

from rig.added_side import leaks
from rig.deployment import Deployment
from rig.verdict import run

run(lambda: leaks(Deployment()))
