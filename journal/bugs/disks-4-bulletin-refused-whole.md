# A bulletin is refused whole if all its keys do not fit the disk

**Found by.** An independent tester (a model), on real processes.

**How it shows.** 8 MiB for 11 offices gets 507 with 250 MiB free, on 48 relays. 0.4 delivered it.

**Cause.** [Our own fix](known-4-spares-give-way.md) sets room aside for each recipient's key at once.

**Test.** `tests/bugs/store/bulletin_refused_whole.py` is expected to fail.

**Why it is open.** Each key stays until its recipient collects, and nothing says that any will. If they were not set aside, a bulletin that nobody collects would take
the room of other mail's keys, which would then wait. Keying a bulletin only from room that is not set aside would serve both, and was not tried. The refusal loses
nothing, where the old bug lost mail.

**What to do.** Free disk, or send it to fewer offices at a time.
