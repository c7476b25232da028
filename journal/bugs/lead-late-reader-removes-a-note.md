# A reader that had lost its turn removed another reader's note

**Found by.** A lead of an independent tester (a model), from reading the code. The test below confirmed it, and failed before the fix.

**How it showed.** A restart ended one reader's turn. A second began to pipe the message, and was killed. The first then failed, and the next `recv` handed the message over again unasked.

**Cause.** A message's `piping-*` file had one name for all readers, and a reader that failed removed it.

**Fix.** Each turn has a note of its own, and takes back only that. All of a message's notes go once it is collected.

**Test.** `a_reader_that_has_lost_its_turn_leaves_the_note_of_one_that_was_killed`.

**Cost.** None.
