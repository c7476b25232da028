# The repair of a lost log drops a whole draft, and does not count it

Found by an independent tester (a model). It is open.

**Promise.** `repair --lose-mail` gives up only the last writes, and counts what it loses.

**How it shows.** An older draft is saved once more, and the office is killed within 5 s and loses its log. The repair names one lost write and no draft. The draft then gives 404, and is not listed.

**Cause.** The row of the earlier version comes back, but its bytes were zeroed within a second, while the commit that freed them lay only in the log. The [repair of a lost log](lost-log-defeats-repair.md) does not read `bodies`.

**Fix to try.** Make a checkpoint before freed bytes are zeroed or used again. Failing that, have the repair read and count the documents.

**Test.** `damage/repaired_lost_log_drops_a_draft.py`
