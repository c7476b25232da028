# An unreadable sector of the group's log stops a lone member

Found by running four cases of the sweep over bad blocks on `data/group`, and fixed.

Each start ends with "the group's log: Input/output error". A zeroed block and a flipped bit there, beyond the first block, cost nothing.

**Cause.** Loading the log passes a failed read on, where other damage only shortens the log. A lone member's database is synced with each commit, so it has all that was confirmed.

**Fix.** An unreadable sector now shortens its log too, once its database has applied anything. Not during an upgrade, since a database of 0.6 was not synced with each commit.

**Test.** `members/unreadable_log_stops_a_lone_member.py`
