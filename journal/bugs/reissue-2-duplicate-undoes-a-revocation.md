# A reissue brought back a key that the new delegate had revoked itself

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** Both keys had imported Goma, and the new one then revoked it. With a successor, the advised reissue put the seized key in force.
Without, it failed with a false report of a fork, and so did a third key.

**Cause.** [Our fix](charters-6-import-on-a-refused-reissue.md) dropped the new key's entry with its voidings, and looked only among the ids of the
key in force.

**Fix.** The office keeps its first id, and takes the revocation or the successor. Duplicates are sought between the ids of any two keys.

**Test.** `tests/bugs/reissues/duplicate_undoes_revocation.py`, which failed before;
`what_the_new_key_voids_in_an_office_that_both_enrolled_stays_void`.

**Cost.** None.

**Tried, and wrong guesses.** Matching by any former key is wrong. A disowned entry lists the key that stands elsewhere, so the next reissue would
have voided that.
