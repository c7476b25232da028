# A resumed office that restarts before it hears the time fails its new mail

**Status:** fixed by [stamps](../deadlines.md), which take the way that is set aside below.

**Found by.** An independent tester (a model), on real processes.

**How it showed.** An office's machine was resumed after 8 days. It accepted mail with a deadline of 7 days, and was stopped before it had a link.
At the next start that mail read `failed` for its deadline, and never left. A kill just after the send did the same with a link.

**Cause.** A start takes all stored mail to be dated rightly, and nothing on the disk says that no relay had borne out its date.

**Fix.** None. "Paused for 8 days, and then accepted" and "accepted with no link, and then off for 8 days" leave the same disk, and hear the same
time at the next start. The first must go, and the second must expire.

**Set aside.** Dating such mail in running time. That swaps an early failure, which is reported, for a late delivery, which is not.

**Test.** `tests/bugs/clocks/resumed_then_restarted_expires_new_mail.py`.
