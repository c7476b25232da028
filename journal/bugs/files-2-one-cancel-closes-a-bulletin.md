# The cancel of one copy closed a whole bulletin

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A repeat that should have reached a left-out office exited 0 with nobody left out, and that office got nothing.

**Cause.** Version 0.4 recorded a bulletin's cancel only in its messages, so any cancelled message was taken for one.

**Fix.** That holds only for a bulletin with no [record of its site](lead-bulletin-repeat-after-offices-move.md), which is one of 0.4 or a repeat to another site.

**Test.** `the_cancel_of_one_copy_does_not_keep_a_repeat_from_those_who_were_left_out`. Only the tester's script was run on the old code.

**Cost.** None.
