# `recv --follow` ended at a restart in its first round

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** It exited 3 while it saved a backlog.

**Cause.** The office counted as reached only once a whole round had ended.

**Fix.** It counts from its first answer.

**Test.** `tests/bugs/receiving/recv_follow_dies_at_restart.py`.

**Cost.** None.
