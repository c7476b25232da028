# A reader of pieces gets none while other mail lies uncollected

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes. It had seen a page of this journal that names the wait
as a cost.

**How it showed.** Of a file of 62 MiB, with 97 MiB of room and 40 MiB of another office's letters, no piece came in 70 s.

**Cause.** [Our guard](api-file-that-fits-never-arrives.md) takes any 4 MiB of uncollected mail for a file that will soon go.

**Fix.** None yet: count only unfinished files. We keep the guard, since without it files wedged each other for good, and collecting ends this wait.

**Test.** `tests/bugs/repeats/piece_reader_waits.py`, expected to fail.
