# `key lock --passphrase` could keep the old secret

**Found by.** An independent tester (a model).

**How it showed.** It asked nothing, said "Locked", and the old secret still opened the key.

**Cause.** `SPLITMESH_KEY_FILE` gave the old secret, and was then taken for the new passphrase too.

**Fix.** With a key that is locked already, that combination is refused.

**Test.** `a_passphrase_is_the_same_however_its_file_was_saved` in `tests/encryption.rs`.

**Cost.** Going from a credential to a passphrase takes `key unlock` first.
