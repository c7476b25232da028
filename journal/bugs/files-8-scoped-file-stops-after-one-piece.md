# A scoped token's file sent one piece and never the rest

**Found by.** An independent tester (a model), on real processes.

**How it showed.** 36 MiB, with 40 for its recipient: the first piece was accepted, and the second refused for good.

**Cause.** A token may take seven eighths of a recipient's part, but its first message is exempt.

**Fix.** A piece with more to come is not exempt, so the file is refused at once.

**Test.** `tests/bugs/files/scoped_file_stops_after_one_piece.py`, the tester's.

**Cost.** None.
