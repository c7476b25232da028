# A change of zone is accepted though it stops all mail

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "A change that would stop mail while some members are away is refused" (docs/members.md, Zones).

**Trigger.** One ordinary fault and one command. Five members stand in a, a, a, b and c. Zone a is away, and the office goes on. `member zone 3 b` is given for a machine that is to move.

**How it shows.** 2 of 2 runs. The command exits 0. No mail moves in the next 45 s. A send gets 503 "this member is cut off from the others or catching up", which is not so. Control (no change): passes.

**Cause.** `set_zone` in `crates/group/src/member/reconfigure/requests.rs` checks only `has_enough_zones`. The change raises the tolerance to 2, so each body needs three copies, and two members run. By reading, `tolerate` has no such check either.

**Fix.** `why_mail_would_stop` is the one check for `zone`, `tolerate` and a removal. It counts copies as well as zones, among the members that run, and again among those that also have room.

**Test.** `zone_change_raises_copies_and_stops_mail.py`. `no_change_is_made_that_would_leave_too_few_members_with_room`.

**Cost.** A removal is refused while the members that would stay are too full.
