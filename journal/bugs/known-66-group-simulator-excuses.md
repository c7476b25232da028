# What the group's simulator excused, or could not see

**Found by.** A review of the checks (a model).

**How it showed.** It passed while a power cut could [tear the log](ops-torn-log-at-members.md), and while [a tie](known-40-tie-with-the-third-behind.md) stopped the office.

**Cause.** Its disk lost only unsynced bytes, its clock never went back, and its operator broke ties by wiping a disk.

**Fix.** Its disk tears blocks, two scenarios [set the clock back](known-10-old-disk-outranks.md), and its operator leaves ties alone. 4,300 seeds passed so.

Two excuses stay. Where most disks were damaged, promises hold only within an incarnation, since [no disk has what was lost](known-11-more-losses-than-tolerated.md).
A process that does not serve, and has heard of the later incarnation, may apply another end of the earlier one, which it shows to nobody.

**Test.** `cargo test -p splitmesh-group`.

**Cost.** None.
