# The guard of `recv --exec` had its whole process group hung up

**Found by.** The developers (models). In one run of CI, two unrelated scripts failed as if their paused nodes had run on.

**Cause.** The guard left the group of `recv`, and its command stayed. That tied the group to the rest of its session until the command ended. We take it that the kernel then treated the group as newly orphaned,
for which it sends SIGHUP and SIGCONT. The test shows that a paused process beside `recv` was ended. That the two scripts failed for this is an inference.

**Fix.** The guard stays in the group. A kill of that takes it too, and the second holder of the pipe then keeps a command that has left from seeing an end.

**Test.** `guard_hangs_up_its_group`.

**Wrong guess.** That a pause takes a moment to set in on a busy machine. The second failure had 17 relays working for seconds.

**Since then.** That fix was [replaced](../guard-in-its-own-session.md). The test stands.
