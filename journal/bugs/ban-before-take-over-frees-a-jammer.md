# A ban by the new key before its take-over frees another jammer

Found by an independent tester (a model) in 0.7.0.

**Promise.** "Bans outlast a rotation of the delegate's key" (docs/jammers.md), and `take-over` lists those that the old key has lifted.

**How it shows.** The old key lifts one ban after the export, to make room for another. From the rotation on, the lifted ban is in force again and the jammer's is past the limit. If the new key now bans any relay, that stays so: `take-over` lists nothing, and closes. No command says so.

**Cause.** `ban::run` (src/admin/ban.rs) signs `listed_bans`, the union of the pin and the old key's list. That replaces the old list, so `unadopted_bans` is empty. It is a gap in [the earlier fix](rotation-revives-a-lifted-ban.md).

**Fix.** `ban` is refused while a lifted ban waits, and `take-over` names each ban that is past the limit.

**Cost.** The new key must then take over before it bans.

**What is left.** From the rotation until the take-over, offices still ignore the later ban. To let it displace a pinned one would let a thief of the retired key free jammers.

**Test.** `jammers/ban_before_take_over_frees_a_jammer.py`
