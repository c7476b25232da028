# A reissue from an older folder undid a succession

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** The successor lost its links, and the office was revoked under its seized key again.

**Cause.** We took it that a revoked entry can do no harm, whatever its key.

**Fix.** Any unseen change of key or name refuses the reissue.

**Test.** `a_reissue_from_an_old_roster_undoes_no_succession`.

**Cost.** None.
