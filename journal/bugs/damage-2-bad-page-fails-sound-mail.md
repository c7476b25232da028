# One member's bad page fails sound mail as `corrupt`

**Found by.** An independent tester (a model), on real processes, before 0.6 was released.

**How it showed.** Clients sent at all members while bits flipped in the database of one member of three, or two of five. No body was touched. Of 11,176 and 10,739
accepted messages, 7 and 6 failed as `corrupt`, and were erased everywhere.

**Cause.** To read a body, a member looks it up in its catalog, and to send it, it reads its ledger. A bad page there gave the same error as content of which no copy is left.
So the member had the log fail each message on that page, in the second before it noticed its own damage. A read of the inbox had mail marked as damaged in the same way.

**Fix.** At a member, a bad page on the way to content makes that content unavailable. Queued mail waits until the member has copied its database afresh, and a client gets 503.

**Test.** `tests/bugs/damage/bad_page_fails_sound_mail.py`. Before the fix it lost 38 of 300 messages in two runs of three.

**Weighed.** An error of its own for a bad page would rule the mistake out everywhere, but changes every match on damage.
