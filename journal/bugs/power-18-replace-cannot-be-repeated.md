# `operator replace` could not be repeated after a full disk, a kill or a power cut

**Found by.** An independent tester (a model), on real processes.

**How it showed.** "identity.key already exists", for good.

**Cause.** The file `request` was the sign that the folder was made. It was written last, and not synced.

**Fix.** The settings are written first, a key with no request is reused, and the request is durable.

**Test.** `a_replacement_that_keeps_the_key_says_so_and_one_that_was_cut_off_can_be_repeated`, and
`tests/bugs/roster/operator_replace_cannot_be_repeated.py`.

**Cost.** None.
