# A restart of the office ended one of two `recv --follow --out`

**Found by.** An independent tester (a model).

**How it showed.** Two readers shared a folder. Within two to seven restarts that fell in a save, one exited 1: a message was "not in the inbox", a
draft had gone, or it asked about mail that nobody had saved.

**Cause.** A restart ends a reader's turn, but it still collects what it has saved, and tidies up, under the reader that has the turn now.

**Fix.** A reader that finds a message or a draft gone reads the inbox once more. One that stops leaves its listed drafts, since they are
[the proof](signed-8-recv-doubts-what-it-never-saved.md) that those messages have no files. The next reader removes them.

**Test.** `a_saving_reader_looks_again_if_one_whose_turn_a_restart_has_ended_collects_under_it` holds each reader at the step in question, and fails with the second look patched out. The tester's script, 40 restarts in 50 s, failed 4 of 4 before and passed 4 of 4 after.

**Cost.** After a failed save, drafts stay in the hidden folder until the next run.

**Tried, and wrong guesses.** The second look alone was not enough. One of two runs still asked in vain. The other saved 2,400 of 24,000 messages in its time, with
both readers alive, and that stall is not explained.
