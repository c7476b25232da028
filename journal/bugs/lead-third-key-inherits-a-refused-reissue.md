# A third key undid a revocation that the second had never seen

**Found by.** A lead of an independent tester (a model), which we then ran.

**How it showed.** The second key's reissue was refused. The third started from that folder, and nodes took its list.

**Cause.** A reissue says how far it has seen the list of the key before it, and nothing of the one before that.

**Fix.** Unless it was checked, a node refuses any entry that has a key in force which the node knows to be void, and no sign of its revival.

**Test.** `a_third_key_that_starts_from_a_refused_reissue_undoes_no_revocation`.

**Cost.** None.

**Tried, and wrong guesses.** Passing the second key's mark on would have every node refuse the third, also where the second's list was taken.

**What is left.** An operator's list keeps no former keys, so the same can bring a removed relay back.
`a_third_key_that_starts_from_a_refused_reissue_brings_no_relay_back` shows that, and is expected to fail.
