# A bulletin's repeat went twice to those who had collected it early

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** One office collected at once and another a day later. A repeat for a left-out office sent the first a second copy.

**Cause.** Each recipient's key expires by itself, and earlier recipients were passed over only while some message was unsettled.

**Fix.** While any of the bulletin's keys is in force, all earlier recipients are passed over. One of them is repeated under its live key,
which checks the bytes and ties the new messages to the bulletin.

**Test.** `tests/bugs/sending/bulletin_repeat_doubles.py`.

**Cost.** None.
