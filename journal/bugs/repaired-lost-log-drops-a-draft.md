# The repair of a lost log drops a whole draft, and does not count it

Found by an independent tester (a model). The loss is now reported, and not prevented.

**Promise.** `repair --lose-mail` gives up only the last writes, and counts what it loses.

**How it shows.** An older draft is saved once more, and the office is killed within 5 s and loses its log. The repair names one lost write and no draft. The draft then gives 404, and is not listed.

**Cause.** The row of the earlier version comes back, but its bytes were zeroed within a second, while the commit that freed them lay only in the log. The [repair of a lost log](lost-log-defeats-repair.md) does not read `bodies`.

**Fix.** The repair reads the documents, and counts those that are gone. A checkpoint before freed bytes are zeroed or used again should keep the older version. That was not tried.

**Test.** `damage/repaired_lost_log_drops_a_draft.py`
