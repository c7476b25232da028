# A reissue that relays refused was in force at a new office

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** The new office got its roster from the signer. Relays confirmed it, and its mail for one name went to the office that had given
that name up.

**Cause.** A whole list of the new epoch was taken to cover a partial one. An edition said nothing of the retired key's entries that the partial one
still had.

**Fix.** An edition names the latest of those. A list that rests on a reissue which had not seen it does not cover it.

**Test.** `a_node_that_refuses_a_reissue_does_not_vouch_for_one_that_took_it`. The tester's script passed with the fix.

**Cost.** That office's mail waits until the reissue is made again with `--office`.
