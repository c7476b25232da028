# A firewall that blocks the leader's member port stops an office of three

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** Three members tolerate the loss of one, and when "A member crashed, or is cut off" the office "Goes on" (docs/members.md).

**Trigger.** One ordinary fault. Packets to the leader's member port are dropped. Its own calls to the others still work. The other two reach each other and the relays.

**How it shows.** 3 of 3 runs, at the first try. With resets in place of drops: 1 of 1 run, at the fourth try. So it is a race with the next heartbeat, which the followers sometimes win. No mail moved in 52 s. The two healthy members give 503 and say that they do "not reach a majority", which is false. The leader's `/healthz` stays 200. Control (the same rule on a follower, six times): passes.

**Cause.** `crates/group/src/member/ticker/election.rs`, `campaign_if_due`, campaigns only if `!hears_leader()`, and the leader's heartbeats still come. `ticker::check_health` counts the same followers as leaderless, so they leave the view. `Leader::tick` in `leading.rs` hands over only if the leader itself is unfit, and it is not.

**Fix.** Pulses say whom their member does not hear. A member that most voters cannot call, for a second, has no quorum: it sends no heartbeats and does not campaign. Ignoring its heartbeats would not have been enough, since its own calls could win it the next election. [The decisions](../half-broken-members.md) say more.

**Test.** `leader_behind_firewall_stops_office.py`. The sweep `no_half_broken_line_stops_the_group_or_counts_as_spare`.

**Cost.** Such a failover takes about 3 s.
