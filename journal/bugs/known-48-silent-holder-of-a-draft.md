# A member's API stalls while the holder of a draft's file is silent

**Found by.** The project's own measurements.

**How it showed.** The member that was asked to open or send the draft stalled for about a second.

**Cause.** Not traced.

**Does all mail arrive?** Yes. On real processes of 5cc2cd1b, a letter with two files was sent through each of three members while each other one was paused.
All six arrived once and whole within 2.2 s, with that member still paused. Three first got a 503, and the slowest was accepted after 1.6 s.

**Status.** Slow, and no hang. It was not tuned, and has no test, since none times speed.
