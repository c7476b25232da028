# Read errors at all three members stopped the office for good

**Found by.** An independent tester (a model), on real processes. It came from [an earlier fix](disks-5-bad-page-stops-office.md).

**How it showed.** Every member's database gave read errors for 30 s, as in an outage of shared storage. Afterwards all three stayed `disputed`.

**Cause.** Each gave up reading by its own clock, so each refused other requests. All had met damage, so none was fit to be copied.

**Fix.** A read error is [no outcome](lead-two-refuse-and-the-third-accepts.md) while there is another voter. All keep trying until the storage is back.

**Test.** `tests/bugs/damage/storage_outage.py`. It is a race, which the code before lost in some runs.

**Cost.** None.
