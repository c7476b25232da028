# A disk from a lost incarnation won when the clock was set back

**Found by.** The developers (models), by reasoning, in 0.4. The simulator showed it once it had a clock that can be set back.

**How it showed.** All disks go back to a snapshot, and so does the clock. The office runs, and confirms mail. One member then gets its disk
from before. That disk's incarnation ranks higher, so it leads, and the others exit as holding mail that the group has lost.

**Cause.** Two incarnations that never heard of each other are ranked by the wall clock at which each was drawn.

**Fix.** The starting member refuses to run, and erases nothing, in two cases. A majority runs, and nobody knows its incarnation. Or most voters have entries of an incarnation that its own history passes over:
each replica now remembers its last 16. The histories have then forked, and the majority's stands.

**Test.** `a_disk_from_a_lost_incarnation_displaces_no_running_majority_whatever_the_clock_said`, and
`a_disk_from_a_lost_incarnation_loses_when_all_start_together_whatever_the_clock_said`.

**Cost.** If two of three members are given disks from a lost incarnation, those now win, where a right clock let the third. That is more faults than the office tolerates, and the third erases nothing.

**What we got wrong.** We first claimed that no fix was possible when all start together, since the disks would look the same if two had only been rolled back. They do not: then the one disk's history has the others' incarnation in it.
