# A mailbox replayed collected mail to a recipient that a snapshot had rolled back

**Found by.** The project's own documents. A script repeated it on real processes.

**How it showed.** Snapshots rolled back a recipient and its mailbox. Collected mail was shown again, with no `redelivered`.

**Cause.** Parcels are sealed for one store, and a restore voids them by claiming a new one. A snapshot leaves no trace, so nothing was claimed.

**Fix.** `Hello` gives the epoch and number of the office's start, and a relay remembers the last that served. If more relays than there are jammers
say that another start was no earlier, the store claims a new epoch. Their answers come before it serves, so before it opens any parcel.

**Test.** `tests/bugs/known/mailbox_replays_after_rollback.py`, and the simulator's
`held_mail::relays_tell_a_recipient_of_its_rollback_so_that_it_opens_no_parcel_twice`.

**Cost.** A few bytes in `Hello`, and about 70 for each office at each relay. Relays of 0.4 remember nothing. After a rollback, held mail waits for
its sender's next shift.

**What is left.** A snapshot that was taken during the very run that it undoes looks like a crash, to the relays too. And relays forget when they
restart. Both cases also need a mailbox that went back or lies.

`tests/bugs/known/mailbox_replays_after_live_snapshot.py` and `live_snapshots_go_unnoticed.py` show the first, and are expected to fail.

**A wrong guess.** That a start is always on disk before it serves. Explorer seed 2037 had one whose disk was stalled, so the next had the same number, and
took itself for rolled back. A serving `Hello` now names its start only once that is stored.

**Tried on paper.** A count of starts in the roster would be durable, but each office's start would then cost every node an update, every morning.
Claiming an epoch at each start would also have voided tombstones.

**The claim of no fix does not stand as written.** An independent reader (a model) saw this way, which nobody has tried. After an unclean start, mark
every parcel that was sealed before it, and have relays keep starts on disk.
