# A retired key signed after its rotation, and every node took it

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** One operator had missed the charter. The retired key gave an office's name to another key there. When the cut healed, all relays
took that, and the key read the office's mail.

**Cause.** Our fix for [roster 3](roster-3-rotation-hides-a-revocation.md). We reasoned that an honest relay holds a retired key's update only if it
was in time. It holds it also if the relay was late.

**Fix.** On the word of a few relays a node takes only what voids a key. Anything else needs a quorum, which cannot have missed a published rotation.

**Test.** `tests/bugs/rotations/retired_key_signs_after_rotation.py`.

**Cost.** A node that got the charter before an enrolment, and reaches no quorum, waits for the reissue.

**What is left.** Such a thief can still revoke offices until the reissue. `--bring-back` undoes that.
