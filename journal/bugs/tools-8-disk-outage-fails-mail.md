# A disk that was away for 45 s made sound mail fail as `corrupt`

**Found by.** An independent tester (a model), who set out to break [that fix](store-3-bad-sector-stops-outbox.md) on real ext4.

**How it showed.** The disk came back unharmed, and three queued messages had failed for good.

**Cause.** A sector counts as bad only while another block of the file can be read. We asked the kernel to drop its copy of that one block
first, but it keeps larger units whole, so the read never reached the disk.

**Fix.** That block is read directly, past the kernel's copy, and is never a hole. The copy of the whole file is dropped too, for file
systems that have no direct reads.

**Test.** `tests/bugs/damage/disk_outage_fails_mail.py`, which imitates the kernel's copy. The tester's script on a real device passes too.

**Cost.** While a read fails, the rest of `bodies` is read from the disk again.
