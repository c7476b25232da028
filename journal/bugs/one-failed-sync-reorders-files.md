# One failed sync lets newer files pass the oldest

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "They go oldest first." (docs/applications.md) The promises hold "when a sync or a read fails". (docs/promises.md)

**Trigger.** An ordinary fault. One sync of `sending` gives EIO.

**How it shows.** Three files came as 2, 3, 1. 4 of 4 runs.

**Cause.** `Outgoing::round` in src/mail/folder/outgoing.rs does not add the recipient to `held_up` when `take` fails.

**Fix.** Any error in taking a file holds up later ones for that office, unless it means that the file may be unfinished.

**Test.** `one_failed_sync_reorders_files.py`
