# A keyed file that 0.3 had accepted was "other bytes" after the upgrade

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** The repeat exited 1, and the advised new key would have sent it twice.

**Cause.** 0.4 changed a piece's content type and kept its key, and the key's fingerprint covers that type.

**Fix.** If the first piece conflicts, `send` tries it in 0.3's form, and carries on in that form if it matches. Each piece that 0.3 sent is
compared by its fingerprint, so the pieces are all of the file in hand.

**Test.** `tests/once.rs`, `a_file_that_version_0_3_began...`; `tests/bugs/backups/upgrade_breaks_large_file_key.py`.

**Cost.** None.
