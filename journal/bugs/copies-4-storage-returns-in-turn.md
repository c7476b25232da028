# Storage that came back to three members in turn stopped the office

**Found by.** An independent tester (a model), on real processes. It was a gap in [our fix](record4-4-storage-outage.md), whose test ended the outage everywhere at once.

**How it showed.** After 30 s of read errors at all three, the disks came back 6 s apart. All stayed `disputed` until they were restarted.

**Cause.** Two gave up once the first had gone on, and answered with made-up digests. The sound one took those for a dispute, and so gave no snapshot. The tie was never broken, since a member that is outvoted does not say that it is damaged.
We had assumed that both would see a tie.

**Fix.** A member that has given up says that it lacks every entry from there on, and gives way without a check. What it had really applied it still testifies to.

**Test.** `tests/bugs/damage/storage_returns_in_turn.py` failed 3 of 3 on the code before.

**Cost.** The later two each copy the database, though their own would have read again.
