"""Goma has closed the handover. It must learn the revocation once HQ is back. See rig/restored_relays.py."""

from rig.restored_relays import leaks_once_hq_is_back, rotated_past_revocation
from rig.verdict import run

run(lambda: leaks_once_hq_is_back(rotated_past_revocation(), "Goma"))
