# The upgrade from 0.3 left three sound members in dispute

**Found by.** An independent tester (a model).

**How it showed.** Each member of 0.3 had been away while a bulletin was sent. After the upgrade all three were `disputed`, for good.

**Cause.** A member of 0.3 that was away stored a bulletin's body for each recipient, and the others stored it once. The upgrade derived the
outbox's size from that private layout, and the size is in the digest that members compare.

**Fix.** A member's upgrade charges every message for a body of its own, however it is stored.

**Test.** `tests/bugs/upgrades/upgrade_disputed.py`.

**Cost.** At members, a bulletin from before the upgrade counts against the outbox once for each recipient until it settles.
