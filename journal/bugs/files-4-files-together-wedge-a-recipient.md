# Several large files at once wedged their recipient

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Three offices each sent 52 MiB to one with 140 MiB of room. Each file stopped part way, and all three senders' mail waited.

**Cause.** Each piece was judged alone, and only a whole file is collected.

**Fix.** That of [a file that does not fit](api-file-that-fits-never-arrives.md). A piece is taken only while the rest of its file fits, so the file that had the last piece can finish.

**Test.** `tests/bugs/files/files_together_wedge_recipient.py`, the tester's.

**Left.** A latecomer's first piece is still taken while another file is at the edge of its room. All files then wait, and other mail goes on. The script shows that at times.
