# A passing read error made a repeated `send` deliver an overdue file twice

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** The file was saved, and its deadline passed before the receipt came. The `send` was repeated while `bodies` could not be read.

**Cause.** Our fix took missing labels for a piece that was erased unsent. They are also missing while they cannot be read.

**Fix.** The answer for a key has `copy_erased`, which comes from its row and not from its labels. `send` goes by that.

**Test.** `tests/bugs/damage/read_error_sends_file_twice.py` and `read_error_repeats_cancelled_file.py`, which both failed before.

**Cost.** None.

**Tried first.** Never sending again a piece that is overdue for its deadline. That left the same error for a piece that was cancelled after it had left.
