# An office that missed a bring-back of 0.5 revokes again

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Under 0.5 the new key reissued, and then again with `--bring-back Goma`, as the first run advised. Bunia was off in between. After the upgrade Bunia
started, and Goma was revoked at every node. Nothing warned. Its mail waits, and none is lost.

**Cause.** Bunia held the first reissue, which voids the key, and a voiding now always wins. Any file or backup from between the two holds it too.

**Fix.** None. The root rotates with `--bring-back Goma`. To let a later statement of the same key win would let a thief undo revocations again. [No design tells the two apart](../roster-last-leaks.md). `doctor`
advises that rotation in advance, wherever an office's key is among its own former keys and no pin has it.

**Test.** `tests/bugs/rotations/late_office_undoes_earlier_bring_back.py`, expected to fail.
