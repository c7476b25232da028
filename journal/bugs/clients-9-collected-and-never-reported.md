# `recv --follow --out` collected mail that it never reported

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** The office was killed after the collect was on disk and before it answered. `recv` went on, and printed nothing for that
batch.

**Cause.** Paths were printed only after the collect's answer.

**Fix.** They are printed first, and the collect is [repeated by itself](clients-3-pipe-gets-its-message-twice.md).

**Test.** `tests/bugs/receiving/recv_never_prints_paths.py`; `tests/once.rs`, `what_a_cut_off_recv_has_saved...`.

**Cost.** After a kill between the two, the next `recv` prints the same path again.
