# An office that could take no mail was healthy to `doctor` and the fleet

**Found by.** An independent tester (a model).

**How it showed.** With 100 MiB free, 10-byte messages waited as `recipient_full`, and `doctor` said "ok disk".

**Cause.** Both judged by the limit for sending, and `doctor` by a figure of its own.

**Fix.** The status has `no_room_for_inbox`. `doctor`, the metric and the fleet report count it as a full disk, and `doctor` asks a running
office in place of guessing.

**Test.** `tests/bugs/operators/doctor_misses_closed_inbox.py`.

**Cost.** The alert on `disk_full` fires from 136 MiB down.
