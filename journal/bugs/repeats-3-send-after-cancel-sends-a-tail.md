# The same `send` after a cancel exits 0, and sends only a tail

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** The first pieces were with the mailbox. The repeat kept those, sent the others again and removed its note. The file ended `failed`.

**Cause.** `send` judged each piece alone, as it came to it. A cancelled piece that has left may yet arrive, so it was not sent again, and nothing looked at the whole.
Another tester showed that it needs no mailbox.

**Fix.** A repeat first looks up every try of every piece, and follows one rule, in `src/send/tries.rs`: a piece that may have arrived goes again only before one that
certainly has not. So the file is whole at most once, and no sooner than all its repeated pieces are there. With no `--key`, `send` then exits 4 or 5 and keeps its note if
the whole is failed or overdue.

**Test.** `tests/bugs/files/send_after_cancel_sends_a_tail.py`, which failed before. The second tester's script passes too.

**Cost.** A repeat makes a request or two for each piece. A piece in doubt can cross twice, and takes room twice until the file is collected.

**Not taken.** Sending nothing and exiting 5 would block the file for as long as its recipient is away. Keeping the pieces' ids in the note would outlast the keys, so a
`send` months later would send nothing, and would show the recipient in the clear.
