# A file that was cancelled and sent again had no spares of its first pieces

**Found by.** An independent tester (a model), on real processes.

**How it showed.** It read `delivered`, and was lost with its recipient's disk.

**Cause.** [Our own fix](lead-spares-that-nobody-can-collect.md) erased those spares at the cancel, and the same `send` counted the pieces as sent.

**Fix.** Before a repeated `send` finishes a file, it looks at all its pieces. If one has no spare, it gives the file up, exits 1, and begins afresh when it is repeated.

**Test.** `tests/bugs/files/stopped_file_keeps_the_outbox.py`, seen to fail on the code before.

**Cost.** Such a file crosses again whole, and its recipient must discard the old pieces. That also happens if `spares_give_way` has taken one and another has failed. At first `send` looked only at the first piece, so a file whose first piece had failed kept its other spares: `tests/bugs/room/file_without_first_piece_keeps_spares.py`.

**Not taken.** Having `splitmesh cancel` remove the transfer's note would miss a cancel through the API.
