# Feeders stay as zombies where `recv` is the first process

**Found by.** An independent tester (a model).

**Promise.** `recv --follow` can run for ever.

**How it shows.** In a container with no init, a command that leaves part of a large message unread mostly leaves a dead process too. By the code, so does each failed try. They count against the container's limit.

**Cause.** [The guard](../guard-in-its-own-session.md) exits as soon as the shell has, often before its feeder. That becomes a child of `recv`, which waits only for guards.

**Fix.** The thread that waits for a guard then waits for the rest of its process group. Helpers that the command itself leaves behind still need an init.

**Test.** `applications/feeders_stay_as_zombies.py`.
