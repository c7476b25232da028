# Mail that a returned key accepted failed as `superseded` after a plain restart

**Found by.** An independent tester (a model), on real processes. It was an admitted cost of [an earlier fix](lead-returned-key-passes-later-mail.md).

**How it showed.** After `--bring-back`, an office accepted mail for one that was off, and restarted. The mail failed, since the thief's successor had written once in that channel.

**Cause.** No start recorded whether it had run before its key's return or after.

**Fix.** The store records the start that first hears of the return, with a hash of the keys so far. That start and later ones follow every other key. A backup from before has no such record, so its mail still proves nothing.

**Test.** The simulator's `mail_that_a_key_accepts_after_its_return_outlives_a_restart`, on both routes. It was seen to fail before.

**Cost.** One record. A process that ran on through its successor's term keeps its place after a restart, as it had while it lived.
