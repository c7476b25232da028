# A change of leader moves the members' time on by up to 10 s, which ends leases and deadlines early

**Fixed.** Found by an independent tester (a model). 0.6.0 passes the script, since its members all followed the fastest clock.

**Promise.** A claim leases mail for `lease_s`, "and no other claim gets that sender's channel meanwhile". "A deadline never passes early, whatever the office's clock says" (docs/api.md).

**Trigger.** A follower's clock gains on the leader's, as any two machines' do: 20 ppm makes 9 s in five days. Then the leader dies.

**How it shows.** A lease and a deadline of 20 s both end after 11 s, though all clocks run alike in that time. A second worker gets mail that the first still holds.

**Cause.** `Process::set_clock` (crates/group/src/member/process.rs) sets a follower's clock back only once it is `OLDEST_STAMP`, 10 s, ahead of the leader's stamp. A smaller gain stays for good, and enters the log in one step when that follower leads. `b4bd3be5` brought that margin.

**Fix.** As the tester guessed: each pulse from the leader keeps the follower's clock between the time that it gives, and that time plus its round trip. That mended the lease, and the deadline still came early. The follower had also carried the relays' time forward by its own clock, and a reading counts for an hour. So a member that has gained half a second now forgets that time and asks again, as after a sleep.

**Test.** `fast_follower_ends_leases_early.py`.

**Cost.** A failover can still move the time on by one round trip.
