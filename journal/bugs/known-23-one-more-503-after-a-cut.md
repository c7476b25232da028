# One more read gets 503 just after a cut has healed

**Found by.** The group's simulator, seed 2068711, before 0.4.0.

**How it showed.** A member entered the view after a cut, and left it again at its next tick.

**Cause.** The count of ticks without a leader is updated only at a tick. The member entered between two, with that count at its limit.

**Fix.** Entering the view clears the count: a leader has just logged that entry.

**Test.** `a_member_that_enters_just_as_a_cut_heals_stays_in_the_view` runs that seed, and fails without the fix.

**Cost.** None.
