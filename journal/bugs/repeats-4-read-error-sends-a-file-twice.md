# A passing read error made a repeated `send` deliver an overdue file twice

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** The file was saved, and its deadline passed before the receipt came. The `send` was repeated while `bodies` could not be read.

**Cause.** Our fix took missing labels for a piece that was erased unsent. They are also missing while they cannot be read.

**Fix.** A piece that is overdue for its deadline is never sent again, since one that had not left would have failed.

**Test.** `tests/bugs/repeats/read_error_sends_file_twice.py`, which failed before.

**Cost.** None.

**What is left.** By reading, the same error can still repeat a piece that was cancelled after it had left, or give up a sound file. The API should
say whether a message has its content.
