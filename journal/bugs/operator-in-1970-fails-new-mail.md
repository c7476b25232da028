# One operator's clocks at 1970 failed new mail

**Found by.** An independent tester (a model).

**How it showed.** A laptop accepted a note with no link, and then reached the nearest operator first. The note failed its deadline of 7 days after 8 s.

**Cause.** The stamp was the seventh earliest of the first 13 answers, so the deadline was written in 1970.

**Fix.** A stamp is [the earliest answer](../who-decides-the-time.md) that one owner and the jammers cannot bring forward.

**Test.** `clocks/operator_in_1970_fails_new_mail.py`, which can miss the bug on a busy machine, and the simulator's `clocks`, which cannot.
