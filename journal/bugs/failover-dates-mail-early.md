# After a failover, members dated mail early

**Found by.** The outside check, with `--seed 3 --members`, in one run of CI.

**How it showed.** A leader was paused and rolled back. A message that was accepted five seconds later had a `sent_at` 1.5 s before its request.

**Cause.** By reading, [the fix for sleeps](members-count-a-sleep-twice.md). It set a member's clock to each stamp when that was applied, and so gave up the time of the election.

**Fix.** A clock goes back only if it is over 10 s ahead of the stamp. Setting it on an entry's arrival would be exact, but for a follower that was paused.

**Test.** `a_stamp_that_has_waited_out_an_election_sets_no_clock_back`, and that check.

**Cost.** A sleep of under 10 s can count twice, as in 0.6. An election of over 10 s can still date the next mail early.
