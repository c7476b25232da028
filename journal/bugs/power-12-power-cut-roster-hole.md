# A node did not start after a power cut, because of updates that it had never synced

**Found by.** An independent tester (a model).

**How it showed.** A later page of `roster` had been written back and an earlier one had not. Every start said "not a whole roster file".

**Cause.** A whole update behind a bad one was taken for damage.

**Fix.** Updates that must outlast a power cut have the file written afresh. Only those that can be fetched again are appended, so whatever
part of the tail is spoilt is dropped.

**Test.** `tests/bugs/power/power_cut_roster_hole.py`.

**Cost.** The whole file is written for each batch of changes to the charter, the offices or the roles.

**What we got wrong, and what is left.** Syncing each append would not do, since the power can fail in that sync with the same result. Until
a file of an earlier version has been written afresh, damage in its tail can drop a revocation, which is then fetched again.
