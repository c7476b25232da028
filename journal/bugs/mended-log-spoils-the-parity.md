# A mended log left the parity wrong for good

Found by an independent tester (a model), and fixed.

A block of the log was mended with no loss. Two restarts later one bad page cost 26 queued messages.

**Cause.** The parity learnt which pages had changed from the frames' headers, before the log was mended. A start checked it against one page only.

**Fix.** It goes by the list of what was written. A start that reads all pages checks the parity against all. See [mending while running](../mending-while-running.md).

**Test.** `damage/mended_log_spoils_the_parity_for_good.py`
