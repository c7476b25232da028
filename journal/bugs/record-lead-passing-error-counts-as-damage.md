# A disk error that passes ends a member, or has it copy its database

**Found by.** An independent tester (a model), under random load: three runs with a copy, and two with an exit.

**How it showed.** After a moment of read errors a member called its database damaged, and left the view to copy it. After a failed sync it exited.
With another member away, an exit stops the office.

**Cause.** SQLite reports a failed read as it does a malformed file, and the background check took the first for proof. A failed sync may have
dropped writes, so the member rightly stopped, but nothing started it again.

**Fix.** An unreadable database counts at the third look in a row. A member that has run starts again in its own process after a disk error, each
second for as long as that lasts. An error at the first start still ends it, since somebody is there to read it.

**Test.** `tests/bugs/damage/passing_disk_errors_end_nothing.py`. Each half fails on 0.4.0.

**Cost.** A malformed file is replaced 20 s later.
