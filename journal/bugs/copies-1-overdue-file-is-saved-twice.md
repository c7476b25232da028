# A repeated `send` delivered an overdue file a second time

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A held file was saved by its recipient, and passed its deadline before the receipt was back. The same `send` then sent all of it again, and it was saved twice.

**Cause.** [Our own fix](known-15-failed-mail-arrives-after-rollback.md) sent every overdue piece again.

**A wrong guess.** That a piece which comes twice does no harm. One does not, but all of them make a second file.

**Fix.** An overdue piece goes again only if it, or [a later one](repeats-3-send-after-cancel-sends-a-tail.md), certainly has not arrived. Otherwise `send` gives the file's id as before, and that reads `overdue`.

**Test.** `tests/bugs/files/overdue_file_is_sent_twice.py`, seen to fail on the code before. The tester's script passes too.

**Cost.** A request for each piece.
