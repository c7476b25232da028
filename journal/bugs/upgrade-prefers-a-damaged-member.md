# An upgrade preferred a damaged member to the only sound one

**Found by.** An independent tester (a model), by reading. A unit test confirmed it, and it was not run on real processes.

**How it showed.** All lose power with equal logs, and two databases are damaged. The lowest id applied the log, and the sound member then copied what was left of that database.

**Cause.** Damaged voters were candidates whenever they were a majority, and a tie went by id.

**Fix.** They are candidates only if a majority has logged more than any sound voter, or somebody has applied more. One that stands by now says that it waits for a copy, and not that it has found no other member.

**Test.** Two more cases in `a_sound_voter_applies_its_log_as_far_as_a_damaged_one_has_come`.

**Left.** If the sound one does lack committed entries, a damaged one still wins, and its lost rows read `corrupt`.
