# Members that reach no relay count as spare

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** As in 5. `zone_can_be_lost` says "that the office would go on too" (docs/members.md).

**Trigger.** One ordinary fault. Two of three members cannot reach the relays, as when a new site's firewall was opened only for the members' port.

**How it shows.** 2 of 2 runs. After 30 s, `member list` gives `failures_to_spare` 1 and `zone_can_be_lost` true, and `doctor` at the first member exits 0. That member is killed, and no mail moves. Control (all reach the relays): passes.

**Cause.** `Margin` (`crates/group/src/member/report/margin.rs`) knows of votes, room and copies. The members' readiness to carry conversations is in the shard map, and is not counted.

**Fix.** Pulses say whether their member has had no safe plan for 5 s. The margin is less than the number of the others, and `member list` names each, as `member_without_relays`. The shard map would not do, since slow and full members own no shards either. Those now take shards if no owner has links.

**Test.** `members_without_relays_count_as_spare.py`.

**Cost.** For 5 s after a start, a member counts though it has no links yet. If no member has any, the figure leaves links out.
