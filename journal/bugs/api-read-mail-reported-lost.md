# Mail that was read whole was reported lost

**Found by.** An independent tester (a model), on real processes.

**How it showed.** One read gave a wrong bit, and a later one was whole. Once collected, the message read `lost_by_recipient`.

**Cause.** The first read marked it damaged, and only a new copy from its sender took the mark away.

**Fix.** A whole read of a marked message takes the mark away, durably, before it answers.

**Test.** `tests/bugs/damage/read_mail_reported_lost.py`.

**Cost.** One write for such a read.
