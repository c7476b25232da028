# Files that were sent again passed the recipient's guard

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Three files were cancelled and sent again by the same command. They wedged their recipient, [as before the guard](files-4-files-together-wedge-a-recipient.md).

**Cause.** [Our own fix](files-6-resent-piece-never-fits.md) marked a resent piece by taking its place out of its envelope, which the recipient goes by too. And `send` marked every piece of a file that went again whole.

**Fix.** The mark stays at the sender. `send` gives it only after a refusal, and if a later piece of the file still stands.

**Test.** `tests/bugs/files/resent_files_wedge_recipient.py`, after the tester's, which failed before the fix. That a whole file which goes again is refused at its first piece has no test.

**Cost.** Such a piece is uploaded twice, and `send` lists the unsettled mail between the tries.

**One stall in 30 runs remained.** We guessed at idle half-received pieces, which now go. It had [other causes](files-12-files-stall-at-times.md).
