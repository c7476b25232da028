# An office that a reissue dropped could not start once it was enrolled again

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** It had a new id, accepted mail under the old one, and then refused its own store.

**Cause.** An unchecked reissue dropped entries that it had not seen. We had kept that, as the guide described it.

**Fix.** A node refuses an unchecked reissue if it holds any entry that the signer had not seen. The reissue is then made with `--office`, which keeps
them.

**Test.** `no_id_that_the_old_key_gave_is_given_again` has the refusal. The tester's script needs the drop, so it cannot run any more.

**Cost.** After any change while the draft was with the root, the reissue needs `--office` or a fresh roster.

**Tried, and wrong guesses.** We first refused only what undid a revocation, then also a succession, and then a list that had seen nothing. Each time
a tester found another harm in the same cause.
