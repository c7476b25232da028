# Damage that nobody has read yet is counted as a copy

**Found by.** The developers (models), in 0.4. An independent tester (a model) wrote the script.

**How it showed.** One copy goes bad, and the other holder's disk is lost 3 s later, at `failures_to_spare` 1. The message is lost.

**Cause.** A disk does not say when a block goes bad. Only a read tells, and the figure is given between reads.

**Fix.** **None is possible for the figure itself.** Whatever the number of copies and the pace of the scrub, all copies but one can go bad
just after they were read, and no process can know. The damaged block and the lost disk are two failures at an office that tolerates one;
five members that tolerate two outlive this script's faults. What could be fixed is: the window [had no
bound](members-2-scrub-never-reaches-new-mail.md), and is now one pass; a copy [under a read
error](members-4-read-error-erases-last-copy.md) stops counting; and the one loss that the product itself causes with no further copy made,
going down to one member, [waits for a fresh read](known-11-more-losses-than-tolerated.md).

**Test.** `tests/bugs/damage/k2_unread_damage_is_counted.py` is expected to fail.

**Cost.** None.

**Tried or weighed.** A scrub that never rests would pass the script, whose store is 6 MB, and would change nothing for a hub. A third copy
at three members would pass it too, at half again the disk and traffic of all mail, and would fail the same script with two damaged blocks.

An independent reader (a model) tried to refute this, and could not.
