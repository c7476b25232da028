# A member whose line drops only large packets keeps its conversations, and their mail stops

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** The office "Goes on" if a member "is cut off" or "is otherwise slower than the others" (docs/members.md).

**Trigger.** One ordinary fault. The line between one follower and the other two drops packets of over 1,400 bytes, as a tunnel with a wrong MTU does.

**How it shows.** 3 of 3 runs. No mail moves for 60 s between the office and the peer whose conversation that member holds. All three `/healthz` give 200. `member list` says "2 of 3 members serving; 1 more can fail". Control (that line drops all packets): passes.

**Cause.** Pulses and the log's small entries pass, so the member stays in the view. Its puts never arrive. `Writer::retry_the_starved` (`crates/placement/src/writer.rs`) lets the office's commands wait for as long as the session lasts. `Placement::can_own_conversations` (`crates/node/src/member/shared.rs`) does not ask whether it can reach any holder.

**Fix.** After any connection to a member has failed, pulses carry 9 KiB each way until one is answered. The line then reads as cut, and all that handles a cut applies. [The decisions](../half-broken-members.md) say more.

**Test.** `black_hole_strands_conversations.py`. The sweep `no_half_broken_line_stops_the_group_or_counts_as_spare`.

**Cost.** 18 KiB after each failed connection, and about 5 KB a second between each two members, to try idle lines.
