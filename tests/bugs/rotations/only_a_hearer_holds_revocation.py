"""The office that published the revocation never returns, and HQ only heard of it. See rig/restored_relays.py."""

from rig.restored_relays import leaks_once_hq_is_back, rotated_past_revocation
from rig.verdict import run

run(lambda: leaks_once_hq_is_back(rotated_past_revocation(publisher="Kindu"), "Goma"))
