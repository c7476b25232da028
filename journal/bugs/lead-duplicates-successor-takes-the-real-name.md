# The successor of a disowned duplicate was given the real office's name

**Found by.** An independent tester (a model), by reading.

**How it showed.** Two keys had enrolled one office, and the duplicate's id was then given to another office with `succeed`. A third key reissued from
an old roster. It voided the real office's key, and gave its name and mail to that other office.

**Cause.** The duplicate lists the real key as a former one, which reads as a succession that the signer must carry over to the first id.

**Fix.** That is carried over only if different keys wrote the two entries, as [for a voiding](rotations-3-routine-reissue-disowns-an-office.md).

**Test.** `a_successor_of_a_disowned_duplicate_does_not_become_the_real_offices`, which failed before. It was not run on real processes.

**Cost.** None.
