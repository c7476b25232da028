# A cancel of a file's failed id erased the spares of the file that a repeat had finished

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** A file failed halfway, and the same `send` finished it under a new id. The old id was cancelled, as the guide advises. The
recipient then lost its disk, and the file was lost.

**Cause.** [Our fix](lead-spares-that-nobody-can-collect.md) judged a file only by the pieces that the cancel named. The repeat shares its first
pieces with them.

**Fix.** A cancel frees no spare of a file that has later pieces in the outbox, or if it cannot tell.

**Test.** `tests/bugs/files/old_id_cancel_erases_whole_file.py`, which failed before.

**Cost.** A cancel reads the rows of all later mail that is unsettled in that channel.

**Tried, and wrong guesses.** The tester proposed marking the old bundle as replaced. But the new one is recorded only when the repeat ends, and its
pieces need the spares from the start. Our first fix looked at 4,096 later messages at most, and kept the spares behind more for good. Another tester showed that
with `tests/bugs/room/busy_channel_keeps_cancelled_spares.py`.
