# An office stopped moving mail while nobody read its log

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** With standard error a full pipe, no mail went in or out, while `/healthz` gave 200.

**Cause.** Lines were written on the caller's thread, which may be the protocol's.

**Fix.** A thread of its own writes them, behind a queue of 4,096 lines. Lines past that are dropped, and counted in a warning once the
reader is back. A stop waits up to a second for the queue.

**Test.** `tests/bugs/operators/unread_log_stops_mail.py`.

**Cost.** A process that is killed can lose its last lines.
