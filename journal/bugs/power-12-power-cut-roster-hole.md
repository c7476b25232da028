# A node did not start after a power cut, because of updates that it had never synced

**Found by.** An independent tester (a model).

**How it showed.** A later page of `roster` had been written back and an earlier one had not. Every start said "not a whole roster file".

**Cause.** A whole update behind a bad one was taken for damage.

**Fix.** Updates that must outlast a power cut have the file written afresh. Only those that can be fetched again are appended, so whatever
part of the tail is spoilt is dropped.

**Test.** `tests/bugs/power/power_cut_roster_hole.py`.

**Cost.** The whole file is written for each batch of changes to the charter, the offices or the roles.

**What we got wrong, and what is left.** Syncing each append would not do, since the power can fail in that sync with the same result. Damage in
the tail of an earlier version's file could then drop a revocation, until it was fetched again. Such a file, of format 1, is now refused unless its tail is whole. A zeroed
sector looks like a tear, so letting tears pass would have kept the fault. A node that is upgraded straight after a power cut tore its roster needs a fresh copy.
