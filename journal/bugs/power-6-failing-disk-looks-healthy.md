# An office whose disk failed every write looked healthy

**Found by.** An independent tester (a model).

**How it showed.** Every send got 503 `disk_error`, with `can_send` true, nothing in the log and no trouble in the fleet.

**Cause.** Only the office's own commands set `write_error`, and an idle office has none.

**Fix.** A send that the disk fails is logged, and is `write_error` for a minute or until one is accepted. The metric `disk_failing` shows
it.

**Test.** `tests/bugs/operators/failing_disk_looks_healthy.py`.

**Cost.** After one passing error, `can_send` is false until the next send, for at most a minute.
