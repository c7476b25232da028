# One unreadable sector failed every snapshot

**Found by.** An independent tester (a model).

**How it showed.** With a lasting EIO under one waiting message, new members were still `catching_up` after 45 snapshots.

**Cause.** A snapshot gave up at its first read error. Adoption did too, which has a fix of its own.

**Fix.** A piece is read three times. What still fails goes as zeros, and reads as damaged at the taker. The source keeps its own bytes, and
its log names the message.

**Test.** `tests/bugs/damage/bad_sector_stops_growing.py`.

**Cost.** None.
