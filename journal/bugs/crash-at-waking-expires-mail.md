# A crash at waking from a miscounted sleep fails mail early

**Found by.** An independent tester (a model), from reading the code.

**The promise.** No deadline passes early, whatever clocks, pauses and jammers do.

**How it shows.** The hardware clock adds two days to a short sleep, and the office is killed within about 2 ms of waking. At its next start, mail with a deadline of a day is `overdue`.
No crash is needed if the sleep comes in a few hundredths of a second of a start, or just as a clean stop begins.

**Cause.** Any commit stores the running time, with the sleep in it. Only the protocol's next turn sees the sleep, and takes it off the stored offset with `DoubtClock`. If that turn does not come,
or is the first, running time plus the offset is no lower bound of network time.

**Fix.** Running time [leaves sleep out](../two-clocks.md), so no commit can store one.

**Test.** `clocks/crash_at_waking_expires_mail.py`.
