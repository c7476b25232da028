# A restore brings back a token that was revoked under 0.6

**Found by.** An independent tester (a model) in 0.7.0.

**Promise.** "A scoped token whose file comes from your copy may have been revoked since, so it loses its secret, and `restore` names it" (docs/operations.md).

**How it shows.** Under 0.6 a stolen token is revoked, and made again under its name. After the upgrade the saved files are copied into the folder, and a new backup is restored. The stolen token reads new mail.

**Cause.** `cp` writes into the file that is there, so the copy has the original's inode and birth time. A revocation by 0.7 leaves an `.ended` mark, which covers that. One by 0.6 left none.

**Fix.** The list of files in use has each one's hash. Our first fix went by the record that 0.6 keeps of a revoked token, which covers [only a name's first](restore-revives-a-second-token-that-06-revoked.md).

**Test.** `upgrades/restore_revives_a_token_that_06_revoked.py`
