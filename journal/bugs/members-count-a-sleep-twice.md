# Members counted a sleep twice

**Found by.** An independent tester (a model).

**How it showed.** Two of three members slept for 62 hours, woke and served. When the third was heard again, new mail with a deadline of 48 hours failed at once, and a repeat under its key was delivered again.

**Cause.** The group's running time was the highest of its members' clocks. The third's pulse added time that had passed before the newest entries.

**Fix.** [Only the leader's clock counts](../who-decides-the-time.md). A follower sets its own by each entry, and a new leader goes on from the last in its log.

**Test.** `clocks/late_member_counts_a_sleep_twice.py`, and the group's `time_that_only_followers_counted_enters_the_log_neither_by_their_pulses_nor_when_they_lead`.
