# A reissue gave one office's id, and its mail, to another

**Found by.** An independent tester (a model), on real processes.

**How it showed.** An office was enrolled while the draft of `rotate-delegate` was with the root. The reissue dropped it, the next office got its id,
and read its mail.

**Cause.** The next id was the end of the signer's list, which cannot know what the old key gave out later. Queued mail names its recipient by id.

**Fix.** Each delegate key has 250,000 ids of its own, so no two keys can give the same one. The list is sparse. A bulletin's report was sized by the
next id, and now by the number of offices.

**Test.** `no_id_that_the_old_key_gave_is_given_again`, and `tests/bugs/roster/reused_office_id.py`.

**Cost.** Nodes of 0.4 refuse such ids, so all must be upgraded before an office is enrolled under a rotated key. No existing office is renumbered.

**Tried, and wrong guesses.** A gap after the last known id only moves the fault to a larger import. Ids hashed from keys collide in 32 bits, and lose
the list's order. Halving the free range at each rotation runs out. Binding queued mail to the recipient's key breaks mail that waits for a successor.
