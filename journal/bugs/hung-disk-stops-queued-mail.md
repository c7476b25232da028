# One member's hung disk stops queued mail that has two other copies

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** Five members tolerate the loss of two, and with a slow or failing disk the office "Goes on" (docs/members.md). "After 5 s the others go on without it" (docs/replication.md, Damage).

**Trigger.** One ordinary fault. While a backlog leaves, one holder's reads, writes and syncs stop returning, as on a lost network volume. Its process runs.

**How it shows.** 4 of 4 runs. Mail to the recipient stops at 58 of 600 messages, for the 75 s that were watched. The hung member has left the view, and `member list` says "4 of 5 members serving; 1 more can fail". Mail moves again as soon as that member is killed. Control (it is killed at once): passes.

**Cause.** `crates/store/src/placed/reading.rs`, `Copies::gather`, waits for one holder with no limit. `Peers::call` in `crates/group/src/net/peers.rs` gives transfers `FOR_EVER`, and ends them only if the member is silent. This one still answers pulses.

**Fix.** A read is given up once its holder has sent no bytes for 8 s, or for 2 s if that has left the view. The next holder is then asked, and this one last for 30 s. Downloads and backups read in the same way.

**Test.** `hung_disk_stops_queued_mail.py`.

**Cost.** Each read from another member passes through one more task.
