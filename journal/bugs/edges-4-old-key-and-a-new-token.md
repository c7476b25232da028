# A key that 0.4 had filed did not pass to a new token of the same name

**Found by.** An independent tester (a model).

**How it showed.** A program sent under a key with 0.4. After the upgrade its token was replaced, and its repeat made a second message.

**Cause.** Version 0.4 filed keys under a token's id, and [the fix that files them by name](weak-12-new-token-forgets-keys.md) looked only under the present token's.

**Fix.** The first token of a name to be revoked leaves its record, as one of 0.3 already did. Keys are looked for under its id too.

**Test.** `tests/bugs/upgrades/key_of_04_new_token.py`.

**Cost.** One small file or document for each name that has been revoked, and one more read for each key of a scoped token. A plain office's files of
that kind do not pass to the group that it founds, so a repeat across the upgrade, a revocation and a founding, all within a day, is still a new message.
