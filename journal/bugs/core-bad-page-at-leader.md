# A bad page at the leader keeps a replaced disk from being filled

**Found by.** An independent tester (a model).

**How it showed.** The leader had a bad page in an index of its history. A wiped member's snapshots failed 30 times in 60 s, and the office had no spare.

**Cause.** A snapshot came only from the leader, which refuses to pass on what it cannot read.

**Fix.** After a failed snapshot, every second try goes to another member. And a member's check of its history now begins with the tables `history_index`,
`runs` and `expiries`, which nothing read, so it finds such a page and copies afresh.

**Test.** `tests/bugs/damage/bad_page_at_leader.py` and `bad_history_index_stays.py`.

**Cost.** If the other member is away, a snapshot that failed by chance is tried again about two seconds later.
At a hub `history_index` has about a row a message, and its check is one step, during which the database's log cannot be emptied. That was not measured.
No check reads the index `keys_by_prefix_again`.
