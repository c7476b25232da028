# The root's, the delegate's and operators' keys lie in the clear (K13)

**Found by.** An independent tester (a model), by reading the documents.

**How it showed.** `key new`, as the guide prints it, wrote a key that anyone with the disk can use. The delegate's can give any office's name to a thief.

**Cause.** Only `init office` [had to choose](../keys-locked-by-default.md).

**Fix.** Both commands share one `LockChoice`: a terminal is asked, and a script that names no lock is refused.

**Test.** `new_key_is_locked`, which fails on the earlier program.

**Cost.** Scripts that run `key new` must add an option.

**What is left.** Existing keys stay as they are, since to refuse them would stop every office at its upgrade. So do relays' keys: a relay must start unaided, and the policy already counts a seized one as a spy.
