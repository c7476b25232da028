# `operator replace` kept the old key, and reported success

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A relay was replaced in its own folder to void a leaked key. "Published", and the key still held the slot.

**Cause.** A folder with the same request counts as a repeat, and a repeat was reported like a change.

**Fix.** It says that nothing changed and that a new key needs a new folder. The JSON has `changed`.

**Test.** `a_replacement_that_keeps_the_key_says_so_and_one_that_was_cut_off_can_be_repeated`.

**Cost.** None.

**Tried, and wrong guesses.** A refusal would break the promise that a command which was cut off can be repeated: the two cannot be told apart.
