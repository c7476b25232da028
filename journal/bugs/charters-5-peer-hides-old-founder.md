# A peer's greeting switched off the guard against an old founder

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A lone member's old folder went on and accepted mail, if a peer greeted it before its roster had caught up.

**Cause.** The peer's word made the store old. [The guard](known-3-old-founder-serves-alone.md) acted only on a store that still held its epoch, and the new claim then erased the evidence.

**Fix.** The guard goes by how the store began, and no epoch is claimed before it has looked.

**Test.** `tests/bugs/members/peer_hides_old_founder.py` failed on the code before.

**Cost.** None.
