# A backup of 0.1 or 0.2 cannot be verified

**Found by.** A review of the documents against the promises.

**How it shows.** `restore` takes a forged one, once the operator has said that it was in their keeping.
`tests/bugs/upgrades/old_backup_unverified.py` shows it.

**Why no fix is possible.** Nothing in those formats depends on a secret, so a forger can write, byte for byte, any file that the office
could have written. No check can tell the two apart, and refusing all would lose the mail of honest ones.

**A reader's way, and why it adds nothing.** An independent reader (a model) saw that `restore` could refuse such backups, or ask for a digest from trusted
keeping. It does refuse them, until the operator vouches for the file. Those versions recorded no digest anywhere but in the file, so one that is asked for
now would be made from the file in hand, and say only what `--yes` says. Refusing outright would lose the mail of every honest one, against the promise that
backups of all releases restore.

**A further reader (a model), on that argument.** Stands. The file has no secret in it, and nothing elsewhere recorded it. Peers could vouch only for
mail that they already have, and the queued mail is what a forger would add. Refusing would break P140.
