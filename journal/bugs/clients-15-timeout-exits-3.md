# `send --wait --timeout` exited 3 if the office was down when the time was up

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** With `--json` it printed no id, for a message that it knew to be accepted. Bulletins did the same.

**Cause.** The wait returned its last error once it was late.

**Fix.** It exits 5 with the last state that it heard, or with the receipt if it heard none.

**Test.** `tests/once.rs`, `a_wait_that_times_out...`.

**Cost.** None.
