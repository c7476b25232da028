# A revocation from an old roster made the list forget a seized successor

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** The old key had named a successor and revoked it. The new key, unaware, revoked the first key. After the next reissue the successor
could be enrolled again. Two spellings of one name also passed as two offices.

**Cause.** A revocation does not say what its signer had seen, so the reissue kept it as the later entry. Duplicates were compared only in lower case.

**Fix.** The reissue adds such a successor to the void keys, also if it was still in force, since the office was revoked. Names are compared by their
spelling.

**Test.** `tests/bugs/reissues/stale_revocation_forgets_successor.py`, which failed before.

**Cost.** None.

**What is left.** If the revocation has already reached the office that the reissue reads, that has forgotten the successor too.
`a_revocation_from_an_old_roster_makes_no_node_forget_a_seized_successor` shows that, and is expected to fail.
