# `key lock` did not sync the secret that it was given

**Found by.** An independent tester (a model).

**How it showed.** After a power cut the key was locked, its clear copy erased, and the secret's file empty. All mail was lost.

**Cause.** Only a file that the command made itself was synced. The recipe for systemd also had the only copy in `/run` for a while.

**Fix.** The file and the folders above it are synced before the key is replaced. The recipe stores the credential first. A secret that root
makes is given to the folder's owner, and `--passphrase` no longer takes the old secret in `SPLITMESH_KEY_FILE` for the new one.

**Test.** `tests/bugs/access/lock_under_unsynced_secret.py`; `a_passphrase_is_the_same_however_its_file_was_saved`.

**Cost.** None.
