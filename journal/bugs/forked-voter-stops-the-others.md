# The others waited for a forked voter

**Found by.** An independent tester (a model), by reading. The simulator confirmed it.

**How it showed.** All start, and one voter's history has forked from the majority's. It exits, and says that the others go on. They never do.

**Cause.** They need its answer. Had it stayed, its log would have set a floor that nobody can reach.

**Fix.** Any forked member answers until most voters run, also during an upgrade, and the others count its answer as an empty disk's.

**Test.** `a_forked_voter_answers_until_the_others_can_start_without_it`. No test has a fork during an upgrade, which the simulator cannot run.

**Cost.** None.
