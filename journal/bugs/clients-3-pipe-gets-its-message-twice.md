# `recv --wait` wrote its message twice into a pipe

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** The office restarted between the write and the collect. `recv` exited 0 with two copies joined.

**Cause.** The collect's error counted as one that may pass, so the whole round ran again into the same output.

**Fix.** Once the bytes are out only the collect is repeated: for 30 s, or with `--wait` or `--follow` until the office answers.

**Test.** `tests/once.rs`, `a_pipe_gets_its_message_once...`.

**Cost.** A plain `recv` whose office stays down exits 3 after 30 s, and no longer at once.
