# A second repeat of `send`, a day after the first, sent the file twice

**Found by.** Reading the code while fixing its neighbours. The test below confirmed it.

**How it showed.** A file had failed and been handed over again, and waited for its recipient. A day later, the same `send` added all its pieces once more.

**Cause.** A piece's second key was made from the id of its first try, which only the first key gave. That key expires a day after the failure.

**Fix.** The tries of a piece are numbered, and the transfer's note has the highest number. `send` looks all of them up, and still follows the keys of 0.4.

**Test.** `tests/bugs/files/repeat_after_a_day_sends_file_twice.py`, which failed before.

**Cost.** The note is written once more. Pieces that 0.4 sent again are found only while their first keys last.
