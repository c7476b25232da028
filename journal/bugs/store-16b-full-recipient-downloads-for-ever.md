# A recipient with a full disk and little memory downloaded one message for ever

**Found by.** An independent tester (a model), on real processes.

**How it showed.** With 1 MiB free and `memory_mb = 16`, a message of 8 MiB read `stalled`, and 290 MiB were downloaded for it in 150 s.

**Cause.** Only a whole message could make a recipient say that it was full. This one's spill failed before that, so it was evicted and sent again.

**Fix.** A failed spill with no room for the inbox makes the recipient say `recipient_full`, until there is room.

**Test.** `tests/bugs/room/full_recipient_downloads_for_ever.py`.

**Cost.** None.
