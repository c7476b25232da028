# Collected mail came again after a twin had served

**Found by.** An independent tester (a model), on real processes.

**How it showed.** An office was cut off between a message and its receipt. Its copy took over and wrote in 70 channels. When the office returned, the
message was delivered again, unmarked.

**Cause.** The copy's offers said that all earlier incarnations had settled, which it could know only of its own. The recipient forgot the original's
cursors, and a living incarnation is always taken to be the latest.

**Fix.** A recipient keeps the cursors of the last incarnation that the sender's store has disowned.

**Test.** `tests/bugs/rollbacks/twin_repeats_collected_mail.py`.

**Cost.** Up to two more incarnations' cursors are kept for each sender.

**Tried on paper.** Ending the original's incarnation when it returns would fail, as `superseded`, all that it had accepted while it was cut off.

**A wrong guess.** That the disowned incarnation is enough. A copy that was made of the running office knows that incarnation, and disowns nothing
(`tests/bugs/rollbacks/twin_of_running_office_repeats_mail.py`). So the cursors of the last incarnation before the sender's present one are kept too.

**What is left.** One was [too few](record3-6-twin-with-older-mail-repeats.md).
