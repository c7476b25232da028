# Takes minutes.
"""The delegate's key is rotated on an export from before the anchor was named. See rig/lost_role.py."""

from rig.lost_role import leaks, rotate
from rig.verdict import run

run(lambda: leaks(rotate))
