# A member that had been made again was removed, and erased itself

**Found by.** An independent tester (a model). `e60e3b29` brought it.

**How it showed.** Half of the voters were lost, and `member replace --lose-mail` ran within a second or so. The new folder served for a moment and exited. An office of three was left with two members, and one of two zones no longer outlived a zone.

**Cause.** The leader had not yet noticed the loss, and logged the removal. That took effect once the new member had brought the majority back.

**Fix.** A leader has a majority confirm its lead before it logs a removal.

**Test.** `members/lost_zone_cannot_be_replaced.py`, which no longer waits for the office to stop.

**Cost.** One round trip for each removal.

**Left.** If the majority is lost during a removal, that still takes effect later. `member add` makes up for it.
