# `recv --out` saved, unasked, what a killed `recv` had piped

**Found by.** An independent tester (a model).

**How it showed.** It exited 0, and the pipe's note stayed for good.

**Cause.** Only a reader into a pipe looked for [such notes](known-21-recv-saves-again.md).

**Fix.** Both kinds do, and remove the note once they have collected its message.

**Test.** `tests/bugs/receiving/piped_then_saved_unasked.py`.

**Cost.** None.
