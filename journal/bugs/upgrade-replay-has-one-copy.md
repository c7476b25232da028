# After a power cut, an upgrade left accepted mail on one disk

**Found by.** The developers (models), by reading. It was [a known cost](../upgrading-members.md).

**How it showed.** Members of 0.5 lose power and are upgraded. One applies the end of the old log, and loses its disk before another has copied it. Accepted notes then give 404.

**Cause.** The others dropped their logs as they upgraded.

**Fix.** Every voter whose log has such entries keeps them, translated, and marks its database as salvaged. That mark already meant "copy another, or serve if nobody has better". A salvaged member now ranks by how far it could apply, and takes no snapshot that ends before that. The special case by which one with a log served at once is gone. Letting all apply their logs was rejected before, since their outcomes can differ.

**Test.** `upgrades/replay_outlives_its_member.py`.

**Cost.** Such a member reads as `damaged` or `waiting` until it has its copy. Still no majority matches the outcomes of the replayed entries.
