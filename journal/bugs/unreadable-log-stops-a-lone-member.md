# An unreadable sector of the group's log stops a lone member

Found by running four cases of the sweep over bad blocks on `data/group`. It is open, and no fix has been tried.

Each start ends with "the group's log: Input/output error". A zeroed block and a flipped bit there, beyond the first block, cost nothing.

**Cause.** Loading the log passes a failed read on, where other damage only shortens the log. A lone member's database is synced with each commit, so it has all that was confirmed.

**Test.** `members/unreadable_log_stops_a_lone_member.py`, which is expected to fail.
