# Lost mail read `collected` after its sender had used many channels

**Found by.** A second independent tester (a model), on real processes.

**How it showed.** With 80 channels after a restart, a damaged message that was given up read `collected`. With 10 it read `lost_by_recipient`.

**Cause.** The same as in [the other report](store-1-given-up-mail-reads-collected.md).

**Fix.** The same.

**Test.** `tests/bugs/damage/lost_reads_collected.py`.

**Cost.** None.
