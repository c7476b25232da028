# On a thin line, a member that is 2 MiB of log behind never catches up, and one batch can stop the whole office

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** A member that is catching up "serves by itself once it has" (`member list`). A batch may have 10,000 parts (docs/api.md). `/healthz` gives 503 from a member that does not serve.

**Trigger.** (a) a member is stopped while 20,000 notes pass, with 2 Mbit/s between members. (b) Plain use: one batch of 10,000 short notes, with 1 Mbit/s.

**How it shows.** (a) After 100 s in an idle office, the line had carried 26 MB and the member was still catching up (4 of 4). At 4 Mbit/s it needs 3.5 MB and 8 s. (b) The batch gets no answer. Two minutes later no member accepts a note, while `/healthz` gives 200 at all three and `member list` says "3 of 3 members serving; 1 more can fail" (3 of 3). At 2 Mbit/s such a batch left one member behind as in (a), in 1 of 2 runs. Controls, at 4 Mbit/s: pass.

**Cause.** `Link::call` in `crates/group/src/net/link.rs` gives a call on the log's lane 6 s, and one more for each 4 MiB. An append has up to 2 MiB, or one larger entry. So the connection is dropped while its bytes move, and the same append is sent again for ever. Heartbeats have another connection, so nobody notices.

**Fix.** A call's time runs from when bytes last moved on its connection. A proposal that has reached the leader has no time limit, since it waits for other lines, and its repeat would be logged again. [The decisions](../half-broken-members.md) say more.

**Tests.** `member_on_a_thin_line_never_catches_up.py`, `one_batch_stops_members_on_a_thin_line.py`. The sweep `no_half_broken_line_stops_the_group_or_counts_as_spare`.

**Cost.** A member that waits over 5 s for one long entry still leaves the view until it has it.
