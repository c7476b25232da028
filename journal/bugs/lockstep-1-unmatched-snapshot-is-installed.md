# A member installs a database that no majority has matched

**Found by.** [Lockstep](../lockstep.md), in the control run for a planted bug: 6 of 10 seeds failed with nothing planted, and 8 with it.

**How it showed.** One of three members got a fresh database while the leader's memory was faulty. The leader and the third member differed, and both stopped, as they should.
Six seconds later the new member had the leader's database. The two outvoted the sound one, and accepted mail failed as `cancelled`.

**Cause.** A source withholds the end of a snapshot's stream until no voter can contest what it holds. But a snapshot has an end mark of its own, and the store stopped reading there.
So the taker never noticed that the stream had failed. The log's simulator has a test for this very rule, and it passed: its machine gathers the whole stream before the toy replica sees a byte.

**Fix.** The taker reads the stream to its end before it accepts the snapshot.

**Test.** `a_database_that_a_voter_may_contest_is_not_copied`.
