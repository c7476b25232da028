# Mending a database erased keys and ledgers, even for a read error that passed

**Found by.** An independent tester (a model), who set out to break [that fix](store-10-damaged-key-page-refuses-sends.md).

**How it showed.** One block of `store.db` was zeroed, or only unreadable during one start. 300 repeats were delivered again, 254 sent
messages gave 404, and an audit passed with 46 of 301 ledgers. 0.4 had refused those sends, so the fix had made things worse.

**Cause.** Three reads within a millisecond counted as proof of damage, and the old database was then shredded. Lost keys were looked for in
one index only, whose root shares a block with theirs. Lost history left no trace.

**Fix.** A start mends only if the file reads without an error and the page is still bad, and if one index still knows every lost key. A lost
block of history becomes one that reads as damaged, also through a backup or `key adopt`. The tables that only find blocks are made again
from them. A mended store is no longer taken for a copy that was put back.

**Test.** `tests/bugs/damage/mend_forgets_keys.py`; `keys_that_no_index_knows_any_more_are_not_forgotten_by_a_start` and the two tests after
it in `store/tests/damage.rs`.

**Cost.** A sector of `store.db` that stays unreadable is no longer mended by a start: it takes a backup and a restore.

**What we got wrong, and what is left.** Waiting 10 s, as for `bodies`, would only have moved the line: there an error costs one message,
which its sender hears of, and here it cost all keys for good. A restore of a backup that lacks keys with both their indexes forgets those, as
it forgets all that came after the backup. So does `key adopt` with a damaged key, whose place in the index depends on the former key.

**Test of what is left.** `a_restore_forgets_no_key_that_was_lost_with_its_indexes` is expected to fail. No fix was tried.
