# New relays stopped offices of 0.4 between a rotation and its reissue

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** Their rules were no longer confirmed.

**Cause.** New relays gave the retired key's version in the field where 0.4 reads the new key's. Our fix for roster 2 caused it.

**Fix.** It has a field of its own, which 0.4 skips.

**Test.** `a_node_that_refuses_a_reissue_does_not_vouch_for_one_that_took_it` checks the field. The tester's script passed with the fix.

**Cost.** None.
