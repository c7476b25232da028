# A bad page at the leader keeps a replaced disk from being filled

**Found by.** An independent tester (a model).

**How it showed.** The leader had a bad page in an index of its history. A wiped member's snapshots failed 30 times in 60 s, and the office had no spare.

**Cause.** A snapshot came only from the leader, which refuses to pass on what it cannot read.

**Fix.** After a failed snapshot, every second try goes to another member. **Still open:** no check reads the tables `history_index`, `expiries` and `runs`, so
that leader keeps its bad page, and gives 500 for the old messages behind it, until it is started without its `data`.

**Test.** `tests/bugs/members/bad_page_at_leader.py`. `bad_history_index_stays.py` is expected to fail.

**Cost.** If the other member is away, a snapshot that failed by chance is tried again about two seconds later.
