# On a full disk, `token create` fails and still makes the token

Found by an independent tester (a model). `0b2438d0` brought it: the program from before passes.

**Promise.** On a full disk the inbox "can be read and collected" (docs/store.md), for which a program may need a new token. A command that fails should leave nothing.

**Trigger.** `data` has a disk of its own, which another program has filled while the office is stopped.

**How it shows.** `token create` exits 1 and prints no secret. The token is listed, and a repeat is refused until it is revoked.

**Cause.** `TokenFiles::create` writes the record, and then fails in `edit_lists` (crates/api/src/access/tokens/restoring.rs) at the twin in `data`.

**Fix.** A twin that cannot be written is emptied, which needs no room. That also covers a revocation on such a disk, which left the token in the twin. A move before the next start then ends all secrets.

**Test.** `room/full_disk_makes_a_token_that_nobody_has.py`
