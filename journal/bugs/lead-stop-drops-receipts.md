# Collected mail read `held` in its sender's next shift

**Found by.** An independent tester (a model) saw it in 5 of 6 runs with offices on shifts, and left it as a lead. A script then showed it every time.

**How it showed.** A recipient collected held mail, and was stopped soon after. Its sender came on, and still read `held`. Only that shift's inquiry brought the answer, a shift later.

**Cause.** A receipt waits in memory for more news: half a second, up to a minute while the office fetches, and 30 s after a burst of four. A stop dropped it.

**Fix.** An office that is told to stop opens no more parcels, makes its receipts at once, and stays until a mailbox has taken them, for at most 3 s.

**Test.** `tests/bugs/mailboxes/stop_drops_receipt.py`.

**Cost.** A stop takes up to 3 s more if a receipt or a tombstone is on its way.

**A wrong guess.** That storing the receipt would do. It would leave at the next start, which is when the inquiry is answered anyway. For the same reason nothing can be
gained after a power cut: the office is gone before its word has left, and the inquiry finds that.
Members needed more: [at a move](signed-4-members-drop-receipts-at-each-start.md), and [at a stop](signed-6-stop-of-members-drops-receipts.md).
