# `can_send` stayed false for a minute after the room was back

**Found by.** An independent tester (a model), on real processes.

**How it showed.** With 318 MiB free the status said that the disk was full, while a send of 8 MiB got 202.

**Cause.** [Our own fix](known-4-spares-give-way.md). The status did not know the room that is set aside, and guessed it from the whole outbox, spares included.

**Fix.** The store tells it the true figure.

**Test.** `tests/bugs/room/can_send_stays_false.py`.

**Cost.** None.
