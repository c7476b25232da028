# A revoked token's file works again if it is put back after the start

**Fixed.** Found by an independent tester (a model). It is a gap in `c488f334`.

**How it shows.** The system's disk is lost, and `data` survives. The office starts, and only then are the saved tokens' files put back. One that was revoked is accepted, also after further starts.

**Promise.** "Beside the very `data` that the office last used", revoked tokens lose their secrets (`docs/operations.md`).

**Cause.** The marks of revocations were lost with the disk, and after one start the two lists agree.

**Fix.** [The start makes those marks again](rolled-back-system-disk-revives-a-token.md), from the list in `data`.

**What is left.** No list has a token that 0.6 revoked, and a backup has no list. Such a token's file still works if it is put back after the start.
`backups/late_copy_revives_a_token_that_06_revoked.py` and `backups/late_copy_revives_a_token_after_a_restore.py` showed that.

**Since then.** [Tokens are in the store](../tokens-in-the-store.md), which removed the cause.

**Test.** `backups/late_copy_of_a_tokens_file_revives_it.py`
