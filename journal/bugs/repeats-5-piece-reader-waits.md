# A reader of pieces got none while other mail lay uncollected

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes. It had seen a page of this journal that names the wait
as a cost.

**How it showed.** Of a file of 62 MiB, with 97 MiB of room and 40 MiB of another office's letters, no piece came in 70 s.

**Cause.** [Our guard](api-file-that-fits-never-arrives.md) took any 4 MiB of uncollected mail for a file that will soon go.

**Fix.** A first piece that does not fit waits only while pieces of another file lie uncollected.

**Test.** `tests/bugs/files/piece_reader_waits.py`, which was marked as failing before.

**Cost.** The guard [no longer asks](files-12-files-stall-at-times.md) whether the file will ever fit, so a reader of pieces waits for another file to be collected or discarded even if its own is far too large.

**What we got wrong.** A channel counted as having a file until it was empty, so a note behind a collected file stopped such readers. An independent tester (a model) found that. It now counts until its last message
of a piece's length has gone: `tests/bugs/files/note_keeps_a_gone_file_a_rival.py`.

**Still open.** The store's lists do not say what is a piece, so after a restart a letter of exactly 4 MiB counts as one, until it is collected. That wait is new for a file that could never fit. We keep it, since the
stall that it replaces had no end. `tests/bugs/files/letter_counts_as_a_piece.py` is expected to fail.
