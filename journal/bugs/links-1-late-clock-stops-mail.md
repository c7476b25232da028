# One late `SetClock` stops a member's outgoing mail for good

**Found by.** An independent tester (a model).

**How it showed.** A disk stalled for 3.5 s just as a restarted member's links came up. Its mail then stayed `queued`, while `doctor` found nothing.

**Cause.** The store passes over a `SetClock` that is over 1 s late, and told nobody. The office had noted it as stored, so never sent it
again. Deadlines could then not be converted, and an office sends nothing until they are.

**Fix.** Each batch tells a member the store's clock and its offset. Once that clock is past the command's last moment, the office takes the
store's offset for its own, and so sends the command again if it was dropped. Each miss doubles the time that the next is given, so that a
disk which is always slow gets there too.

**Test.** `tests/bugs/clocks/late_clock_three_members.py`. It shows the bug in most runs, not in all. The same script with one member is gone, since a lone member
[no longer accepts mail](known-3-old-founder-serves-alone.md) while its line is down.

**Cost.** After misses, the offset can be off by the time that the command took.
