# A reader of pieces got none while other mail lay uncollected

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes. It had seen a page of this journal that names the wait
as a cost.

**How it showed.** Of a file of 62 MiB, with 97 MiB of room and 40 MiB of another office's letters, no piece came in 70 s.

**Cause.** [Our guard](api-file-that-fits-never-arrives.md) took any 4 MiB of uncollected mail for a file that will soon go.

**Fix.** A first piece that does not fit waits only while pieces of another file lie uncollected.

**Test.** `tests/bugs/repeats/piece_reader_waits.py`, which was marked as failing before.

**Cost.** The guard [no longer asks](files-12-files-stall-at-times.md) whether the file will ever fit, so a reader of pieces waits for another file to be collected or discarded even if its own is far too large.
The store's lists do not say what is a piece, so after a restart a message of exactly 4 MiB counts as one.
