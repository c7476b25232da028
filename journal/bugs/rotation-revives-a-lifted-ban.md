# A rotation brings back a lifted ban, which can free a jammer

**Found by.** An independent tester (a model), after 0.7.0.

**Promise.** `--remove` ends a ban, and "Bans outlast a rotation of the delegate's key" (docs/jammers.md).

**How it shows.** While the draft is with the root, the delegate lifts one ban to make room for another. Both are published. After the rotation and `take-over`, the first relay is banned again, and the second ban is past the limit and ignored. No command says so.

**Cause.** `banned_keys` (crates/roster/src/bans.rs) puts the pin's bans before the retired key's last list. `unadopted_bans` sees only additions, and `sign_adoptions` signs the union. It came with [the fix for bans](bans-end-at-a-rotation.md).

**Fix.** A lifted ban is a grant. It keeps the handover open, `take-over` lists it, and `--adopt` ends the ban. To adopt it unasked would let a thief of the retired key free every jammer.

**What is left.** Whoever drops that grant keeps both bans, and is not told if the later one is then past the limit.

**Test.** `jammers/rotation_revives_a_lifted_ban.py`
