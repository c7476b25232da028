# Across the upgrade from 0.3, accepted mail could have one copy

**Found by.** An independent tester (a model).

**How it showed.** Members were stopped under load, and the furthest one's disk did not come back. 1 to 4 accepted ids gave 404.

**Cause.** No later version can apply 0.3's entries, so they are dropped. Those that only one replica had applied had their other copy in
that log.

**Fix.** Before it upgrades its store, a member counts the proposals in its log beyond its checkpoint, and refuses to start if there are
any. Nothing has then changed, so 0.3 can still apply them. If every disk is there, the operator says so by moving `data/group` aside.

**Test.** `tests/bugs/members/upgrade_drops_the_logs_copy.py`, which follows the documented way after the refusal.

**Cost.** An upgrade from 0.3 under load can need a step by hand.

**What we got wrong, and what is left.** Refusing only when a voter's disk proves empty would spare that step, but the members learn of it
only after they have upgraded their stores, and the way back is then gone. Applying the old entries would need a frozen copy of all of 0.3's
commands. After the operator's word, that mail still has one copy until the others have taken their snapshots.
`tests/bugs/upgrades/upgrade_by_hand_leaves_one_copy.py` is expected to fail at times.
