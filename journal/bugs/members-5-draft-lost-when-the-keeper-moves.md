# Confirmed changes to a draft were lost when the keeper moved

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** Tabs at several members edited the same drafts during `member add` and `member remove`. Two saves based on one version
both got 204, and one was lost.

**Cause.** The version was checked under a lock of one process, and the log took the write from a member that was no longer the keeper.

**Fix.** A member begins a *tenure* by writing a random number into a note, and each write of the page (drafts, marks, erasures, accepted
messages, the sweep) names that note as its precondition (`api/tenure.rs`). The log refuses the write if another member has begun a tenure
since, and the client hears `busy`. A write whose outcome is unknown ends its own tenure, so that it cannot land behind the next one. The
search index belongs to a tenure too.

**Test.** `tests/bugs/page/draft_lost_when_the_keeper_moves.py`: 4,284 saves through 15 moves, none lost. It cannot force the race, but
showed it in 5 of 5 runs before.

**Cost.** One more entry in the log when the page is first used after the keeper has moved. No change of format.

**Tried and set aside.** The suggested fix, the keeper's term in the entry, needs a new kind of entry, and misses a write of unknown outcome
that lands late within one term. A hash of each record as precondition cannot be checked by members that hold no copy of it. A counter
raised by each write would make erasing need room on a full disk.
