# An office that only rejected reads as a replaced sender

**Found by.** An independent tester (a model).

**Promise.** `sender_replaced` means: ask the named office to send its latest mail again (docs/operations.md).

**How it shows.** An office that never sent mail rejects a form, and is restored from a fresh backup. Its correspondent warns `sender_replaced`. Under 0.6 it did not.

**Cause.** It came with bd698029. The note counts as the last message in `last_received`, on which the warning rests.

**Fix.** The warning rests on the last delivery that was no note, and names that. `last_received` stays as it is, since order rests on it. If all other cursors of that sender have been forgotten, it still warns.

**Test.** `backups/rejecting_office_reads_as_replaced_sender.py`.
