# A backup of 0.1 or 0.2 cannot be verified

**Found by.** A review of the documents against the promises.

**How it shows.** `restore` takes a forged one, once the operator has said that it was in their keeping.
`tests/bugs/known/old_backup_unverified.py` shows it.

**Why no fix is possible.** Nothing in those formats depends on a secret, so a forger can write, byte for byte, any file that the office
could have written. No check can tell the two apart, and refusing all would lose the mail of honest ones. Nobody else has tried to refute
this yet.

**The claim of no fix does not stand as written.** An independent reader (a model) saw this way, which nobody has tried. Refuse such backups, or ask
for a digest that was recorded in trusted keeping. The file alone cannot be verified.
