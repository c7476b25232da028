# A disk from a lost incarnation wins when the clock was set back

**Found by.** The developers (models), by reasoning, in 0.4. The simulator showed it once it had a clock that can be set back.

**How it showed.** All disks go back to a snapshot, and so does the clock. The office runs, and confirms mail. One member then gets its disk
from before. That disk's incarnation ranks higher, so it leads, and the others exit as holding mail that the group has lost.

**Cause.** Two incarnations that never heard of each other are ranked by the wall clock at which each was drawn.

**Fix.** In part. An entry of an incarnation proves that a majority once voted in it. If no other member knows of that incarnation, and a
majority runs and has caught up, they have lost it and gone on. The starting member then refuses to run, as it does when the clock is right.

**No fix is possible when most voters start together with the old disk.** They see one disk of incarnation A, and two of B with a lower rank.
That is also just what they see when B came first and those two were rolled back, and there the one disk must win, or confirmed mail is lost.
The disks are the same in both stories, and only a clock tells them apart. Refusing both would stop the office in the second, which needs
no wrong clock. The losers erase nothing: they exit, and say that they hold mail which the group has lost.

**Test.** `a_disk_from_a_lost_incarnation_displaces_no_running_majority_whatever_the_clock_said`.
`a_disk_from_a_lost_incarnation_loses_when_all_start_together_whatever_the_clock_said` is expected to fail.

**Cost.** None.
