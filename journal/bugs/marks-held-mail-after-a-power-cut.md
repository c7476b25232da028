# Each power cut of a recipient marked the held mail of its next shift

**Found by.** An independent tester (a model), who ended an office's shifts with SIGKILL on real processes.

**How it showed.** Five of five messages were marked `redelivered` in every shift, though they were sent after the kill. Version 0.5 marked none. So it was with a message that came 45 s later.

**Cause.** A mailbox's doubt of a parcel [now marks the message](../unwitnessed.md). But a mailbox keyed its first window of parcels at once, as any sender does, for the start that had crashed.

**Fix.** A mailbox that held no mail for a recipient keys none until that one has answered.

**Test.** The simulator's `mail_that_a_mailbox_takes_after_its_recipients_power_cut_is_not_marked`.

**Cost.** One round trip, if the recipient is on.

The simulator's checker had excused every mark on sealed mail whose recipient had ever crashed. The crash must now be of the start in which the mail was sealed, or a later one. That is still
too loose to see this bug. A twin is an excuse only if a rollback took sealed mail from its sender. Seed 323 then showed a third cause: a mailbox that has lost its disk takes late word of
its lost start for a twin's, and doubts what it has forwarded. That errs on the safe side, and is excused.
