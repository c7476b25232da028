# The same `send` after a cancel exits 0, and sends only a tail

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** The first pieces were with the mailbox. The repeat kept those, sent the others again and removed its note. The file ended `failed`.

**Cause.** A cancelled piece that has left may yet arrive, so it is not sent again, and nothing looks at the state of the whole.

**Fix.** None yet. The tester's guess: if any piece is overdue and may have left, send nothing, keep the note and exit 5.

**Test.** `tests/bugs/repeats/send_after_cancel_sends_a_tail.py`, expected to fail.
