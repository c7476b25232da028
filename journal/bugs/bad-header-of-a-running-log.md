# One flipped bit in a running log's header lost accepted mail

Found by an independent tester (a model), and fixed.

After a clean stop the office refused to start. With `commits` deleted, as it advised, 3 accepted messages gave 404.

**Cause.** The sums read the header back at each commit, and took any other header for a new log.

**Fix.** They take the header and the frames as those are written. See [mending while running](../mending-while-running.md).

**Test.** `damage/bad_first_block_of_a_running_log_loses_mail.py`
