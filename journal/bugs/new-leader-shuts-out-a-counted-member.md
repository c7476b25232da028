# A new leader shuts out a member that the margin counted

**Fixed.** Found by an independent tester (a model).

**Promise.** `failures_to_spare` "says how many more members can fail before the office stops or loses mail" (docs/members.md).

**Trigger.** Of five members, 4 and 5 cannot reach each other, and 5's disk is full. `member list` names both faults, and says "1 more can fail". The leader is stopped with SIGTERM.

**How it shows.** Member 5 leads, 4 reads `cut off`, and no mail moves, since only two members can hold its three copies. In 2 of 10 runs, sends got 507 and mail then moved again within 30 s. When the leader was killed and 3 won, all served.

**Cause.** `linked` (crates/group/src/member/report/margin.rs) leaves out the higher id of a broken line, and counts the other. But the member that is left out can still lead, and the other is then the one that goes. `successor` (reconfigure.rs) even prefers the highest id. By the code, the same holds if only the leader and 4 reach the relays.

**Fix.** The margin is worked out for each member that could be elected, over those that it hears, and the lowest counts. So is `zone_can_be_lost`. Choosing a better successor would not do, since after a crash nobody chooses.

**Test.** `new_leader_shuts_out_a_counted_member.py`

**Cost.** The figure is lower while a line is broken. With all three faults at once, mail still stops under that leader, as the figure now says.
