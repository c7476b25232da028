# One slow read put off a member's checks for minutes

**Found by.** The developers (models), in one CI run on an overloaded machine.

**How it showed.** `a_member_finds_damage_that_no_command_has_touched_and_copies_its_database_afresh` waited 90 s in vain.

**Cause.** After each step of its checks a member rested 50 times as long as that had taken, with no limit. A stall of 2 s outlasts the test, and an
hour's pause stopped the checks for two days. That run left no log, so this is the only cause that could be found, and not a proven one:
24 runs in which members were paused at random showed no other.

**Fix.** A rest is at most 10 s.

**Test.** `damage/stalled_read_puts_off_checks.py`.

**Cost.** Steps of over 0.2 s take more than 2% of the time.
