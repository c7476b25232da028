# An outage put off the making of copies for nine times as long

**Found by.** An independent tester (a model), as a lead. It then failed `adoption_gives_up_good_copies.py` in one run of 11.

**How it showed.** 90 s after a pause of 63 s, all three members served and could still spare no failure.

**Cause.** Under mail, copying rests nine times as long as its last step took. A step that spanned the outage counted in full. A member is in a step for a tenth of the time, which fits how
seldom that script failed. It is enough that one rests: each member says that no failure can be spared until its own pass over the unadopted content has ended.

**Fix.** A step counts as 1 s at most.

**Test.** `tests/bugs/members/pause_puts_off_repair.py`, which failed on 0.4.0 in three runs of three.

**Cost.** On a link so slow that a step takes over a second, copying has more than a tenth of it.

**Tried.** Five scripts that stalled a holder's disk under steady mail showed nothing. What works is to send no mail, so that the member is always in a step, then one message, and pause at once.
