# A leader that restarts sets its office's time back

**Found by.** An independent tester (a model), in a record of clients' requests while most members failed.

**How it shows.** The leader of three is killed while the others cannot elect one, and leads again once it is back. `after_ms` then leaves out the whole outage.
After one of 80 s, the first mail also had `accepted_at` and `received_at` 80 s early. No deadline passed early in those trials, and no expired mail left.

**Cause.** A member that starts takes the group's running time from the last stamp in its log, and the others follow the leader's clock, also backwards.
Only a minority has restarted, so the incarnation stays. `age_ms` then does not look at dates, and the stored offset to network time counts as fresh until the relays have been asked again.

**Fix.** Each entry [carries the time that its member has heard](../two-clocks.md), and `after_ms` at members goes by dates.

**Test.** `clocks/restarted_leader_sets_the_time_back.py`.
