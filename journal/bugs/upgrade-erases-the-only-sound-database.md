# After a power cut, an upgrade replaces the only sound database by a damaged one

Found by an independent tester (a model) in 0.7.0.

**Promise.** "A member whose database turns out to be damaged copies a sound one" (docs/members.md).

**How it shows.** Three members of 0.6 lose power, and members 1 and 2 each have one bad bit in a key's row. After the upgrade, member 1 logs that no member has a sound database, and the sound member 3 copies it. That key's repeat gets 500 at all three. If member 1 is the sound one, nothing is lost. With the bits in rows of queued mail the damaged ones did not win.

**Cause.** With most voters flawed, `plan` (crates/group/src/member/process/upgrade_plan.rs) gives the log's end to the lowest id. The sound member stands by, and is marked salvaged just as the damaged are. `last_resort::is_own` then breaks the tie by id too. Standing by came after 0.6.0.

**Fix.** Among equal logs, `plan` prefers a sound member (e60e3b29).

**Test.** `upgrades/upgrade_erases_the_only_sound_database.py`
