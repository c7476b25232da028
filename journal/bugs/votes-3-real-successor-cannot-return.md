# After a reissue from an earlier roster, a real successor could not come back

**Found by.** An independent tester (a model) who tried to break the fixes of the roster and the page, on real processes.

**How it showed.** `succeed` said "that key was revoked".

**Cause.** [Our fix](roster-9-restored-delegate-hides-its-fork.md) listed the replaced key among the former ones, though nothing says whether it is
the thief's or a real one.

**Fix.** The entry keeps the earlier roster's former keys, and lists only its own key again.

**Test.** `tests/bugs/reissues/real_successor_cannot_return.py`.

**Cost.** None.
