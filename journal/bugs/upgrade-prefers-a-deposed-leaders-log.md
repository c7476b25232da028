# An upgrade prefers a deposed leader's log

**Fixed.** Found by an independent tester (a model). The fix that has every voter keep its log made it.

**Promise.** If members are "cut off, or all lost power": "Start them all. Nothing is lost" (docs/members.md). One disk of three may be lost.

**Trigger.** Members of 0.6 are 40 ms apart. The leader is cut off under load, and so logs entries that are never committed. The others go on, and log fewer. All lose power, and are upgraded.

**How it shows.** The deposed leader logs "no member has a sound database", applies its entries, and exits: "this member holds mail that its group has since lost". None was lost, and no disk was old. If the member that applies the true end also loses its disk, the whole office stayed stopped in 7 of 10 runs, though the third member had the true log. `member list` then says that the third "has not found the other members".

**Cause.** `plan` orders logs by `LogId`, and has the deposed leader stand by. But `last_resort::is_own` (crates/group/src/member/report/last_resort.rs) compares `reach`, `logged` and `log_begins_at`, which are bare indexes. A longer end from an older term so beats both others. The third member rightly refuses to copy it, and is no last resort either.

**Fix.** A pulse's `reach` is a `LogId`, and kept logs rank by it, against sound members too. Reading showed a second fault behind the first: after its copy, the deposed leader would have applied its higher indexes on top of the later leader's outcome. A start now drops a kept log that the database has passed.

**Test.** `upgrade_prefers_a_deposed_leaders_log.py`, and with `--wipe` for the stop.

**Cost.** None.
