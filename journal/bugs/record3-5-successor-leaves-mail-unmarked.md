# A successor's restore showed collected mail again with no mark

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Both offices lost their disks, and the sender's backup was restored under a new key. Mail that had been collected came again with no `redelivered`.

**Cause.** A sender [doubts its older mail](known-13-both-disks-go-back.md) only if its epoch has risen since. Epochs begin afresh with each key, so under a new one it never had.

**Fix.** Any other era counts, of key or of epoch.

**Test.** `tests/bugs/rollbacks/both_back_unmarked.py`.

**Cost.** Mail that a successor has adopted is marked if its recipient has had another store too, though the sender's disk may have lost nothing. The simulator's checker allows that mark.
