# A cancel did not stop held mail once its sender was off

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Withdrawn mail arrived: urgent mail every time, other mail in most runs.

**Cause.** A tombstone was only an urgent parcel. It queued behind urgent mail, and raced with the rest.

**Fix.** Tombstones and receipts have a stream of their own on both legs. After an office's absence its mailbox launches no mail until those are
taken. The wait ends after 30 s, since any sender can leave notes without end.

**Test.** The simulator's `held_mail::a_cancel_stops_held_mail_of_any_priority_once_its_sender_is_off`.

**Cost.** If notes are waiting, held mail leaves one round trip later. A recipient keeps at most 64 tombstones of one sender that wait for earlier
mail, and only in memory, so a restart in mid-fetch can still let cancelled mail arrive. Its sender then reads `delivered`, which is true.

**Tried and dropped.** Holding the mail back at the recipient would have filled the mailbox's transfers with mail, and left none for the tombstones.
