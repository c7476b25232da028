# `send` took a reader of pieces for a discard, and cancelled its file

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The recipient ran the reader of the guide, which collects pieces as they come. A repeat of `send --key` cancelled the rest of the file. A first `send --wait`
exited 1 for a file that was wholly delivered, and advised a second copy.

**Cause.** [Our own check](clients-8-keyed-file-never-whole.md) took "some collected and some not" for a discard. Both are the same request at the recipient.

**Fix.** In part. `send` cancels nothing on that guess, and says what it does not know. If nothing had been collected when it handed the file over, `--wait` exits 0 on delivery, with a warning.

**Test.** `tests/bugs/files/repeat_cancels_file_of_piece_reader.py` and `wait_calls_delivered_file_removed.py`, the tester's.

**Cost.** The rest of a discarded file still crosses, and must be discarded too. If the recipient discards a part during the first `send --wait`, that exits 0, as for any message that is
delivered and then discarded.

**What is left.** A repeat still exits 1 for such a reader: `tests/bugs/files/repeat_doubts_piece_reader.py`, expected to fail. `recv --discard` could report its pieces as lost, and the guess
could then go. We wrote no code for that: a discard by an office of 0.4, or by a program, would then give exit 0 for a file that is never whole.
