# After a rejection, new mail for an absent office reads as long stalled

Found by an independent tester (a model), by reading. This trigger came with bd698029, which sends rejections as parcels. 0.6.0 passes.

**Promise.** The alert `SplitmeshMailWaits` says "A recipient has taken none of its mail for a day". It goes by `oldest_waiting_seconds`, which `status` and the fleet view show too.

**Trigger.** Plain use. Headquarters rejects a form whose sender is off, and later writes to that office.

**How it shows.** The only waiting message is a second old, and the stall reads as long as the rejection is old. After a weekend, the alert fires at once.

**Cause.** `Sender::on_accepted` in `crates/protocol/src/conversation/send/sender.rs` starts `waiting_since` only if the sender has no work. The rejection's note is work, though `undelivered` leaves it out.
By reading, so are the parcels that a mailbox holds for that office, and after a start any mail that it has yet to collect.

**Fix.** The wait starts whenever `undelivered` rises from zero.

**Test.** `new_mail_reads_as_stalled_for_long.py`
