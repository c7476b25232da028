# Several large files at once wedged their recipient

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Three offices each sent 52 MiB to one with 140 MiB of room. Each file stopped part way, and all three senders' mail waited.

**Cause.** Each piece was judged alone, and only a whole file is collected.

**Fix.** That of [a file that does not fit](api-file-that-fits-never-arrives.md). A piece is taken only while the rest of its file fits, so the file that had the last piece can finish.

**Test.** `tests/bugs/files/files_together_wedge_recipient.py`, the tester's.

**Tried first.** Every channel with nothing uncollected got one piece, for readers of pieces. The script still failed: a latecomer's first piece pushed the file that could finish over the edge.
Now a file that does not fit does not begin beside another. [Four more causes](files-12-files-stall-at-times.md) showed only at times.

**Cost.** A reader of pieces then waits for that too.

**Left.** By reading, plain mail can still do the same. It takes real room, so the files then wait until it is collected, as [any file that does not fit](api-file-that-fits-never-arrives.md) does.
