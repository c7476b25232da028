# A change of zone is accepted though it stops all mail

**Open.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "A change that would stop mail while some members are away is refused" (docs/members.md, Zones).

**Trigger.** One ordinary fault and one command. Five members stand in a, a, a, b and c. Zone a is away, and the office goes on. `member zone 3 b` is given for a machine that is to move.

**How it shows.** 2 of 2 runs. The command exits 0. No mail moves in the next 45 s. A send gets 503 "this member is cut off from the others or catching up", which is not so. Control (no change): passes.

**Cause.** `set_zone` in `crates/group/src/member/reconfigure/requests.rs` checks only `has_enough_zones`. The change raises the tolerance to 2, so each body needs three copies, and two members run. By reading, `tolerate` has no such check either.

**Fix to try.** Refuse if fewer members run than the new roll's `copies()`.

**Test.** `zone_change_raises_copies_and_stops_mail.py`
