# The smaller side of a fresh cut said "Published"

**Found by.** An independent tester (a model) who tried to break the fixes of the roster and the page, on real processes.

**How it showed.** For 12 s after a cut, a revocation through its smaller side read "Published". The larger side never heard of it, and wrote to the
seized key.

**Cause.** [Our fix](admin-1-regional-cut.md) divided votes by who is in touch, which takes seconds to learn. Confirmation is asked for again and
again, so it catches up. Publication is decided once.

**Fix.** A pong also gives the votes of those of its operator's relays that have shown the same lists, and only those publish. A relay that takes a
change pings its own operator's until enough do. No timing is left in it.

**Test.** `tests/bugs/quorums/published_in_fresh_cut.py`; the simulator's `the_smaller_side_of_a_cut_that_nobody_has_noticed_yet_publishes_nothing`.

**Cost.** Each change of a list costs each relay a ping of all its operator's, and "Published" comes about half a second later.

**Tried, and wrong guesses.** Our own tests of the cut all waited 35 s first, which we had copied from a test of confirmation.
