# A replaced member serves only once a long history is copied

**Found by.** The project's own measurements.

**How it showed.** At about 20 s a GB, 64 GiB would take 23 minutes, in which three members bear no further loss.

**Cause.** [The history is copied first](../history-ahead.md).

**Does all mail arrive?** Yes, with 919 MiB of history. One of three members was wiped under mail in both directions, and all 680 messages were read whole, half of them at the
member that had been wiped. `time_members.py history --gigabytes 1` took 18 s and refused no send. Each ran once, on real processes of 5cc2cd1b. 64 GiB has still not been run.

**Status.** Slow, and no hang. It was not tuned, and has no test, since none times speed.
