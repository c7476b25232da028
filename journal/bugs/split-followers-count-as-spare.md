# `member list` and `doctor` say that a member or a zone can be lost while the followers cannot reach each other

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `failures_to_spare` is "How many more members can fail before the office stops or loses mail", and `zone_can_be_lost` says "that the office would go on too" (docs/members.md).

**Trigger.** One ordinary fault. The line between two members, or two zones, is cut. Both still reach the leader.

**How it shows.** 2 of 2 runs, and 1 of 1 with six members in three zones (`--zones`, where it says 2). 20 s into the cut, `member list` says "3 of 3 members serving; 1 more can fail, or a whole zone can be lost", with no warning, and `doctor` exits 0 with "ok members". The leader's metric is 1, and the other two have 0. The leader is then killed, and no mail moves. Control (no cut): passes.

**Cause.** `crates/group/src/member/report/margin.rs` counts the members that this one hears, and not whether they hear each other. `Survey::of` in `src/manage/member/survey.rs` takes only the leader's figures, though it has the others' answers.

**Fix.** The margin counts only a set of members that all hear each other, by their pulses. `member list` and `doctor` name each broken line, as `members_cut_apart`. [The decisions](../half-broken-members.md) say more.

**Test.** `split_followers_count_as_spare.py`. The sweep `no_half_broken_line_stops_the_group_or_counts_as_spare`.

**Cost.** The figure can be lower than the truth while a line is cut.
