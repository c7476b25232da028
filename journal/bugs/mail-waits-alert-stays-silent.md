# The alert MailWaits cannot fire at an office that is restarted each day

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** It fires when "a recipient has taken nothing for a day". (docs/operations.md) The table of metrics does say "in this run".

**Trigger.** Plain use. The sender is restarted while its recipient is off.

**How it shows.** `oldest_waiting_seconds` fell from 30 to 0 while the message still waited. 4 of 4 runs. The rule needs 86,400. A whole day was not run. At an office of three members, the restart of one of them also reset it, seen once.

**Cause.** A new `Sender` in crates/protocol/src/conversation/send/sender.rs has `waiting_since: now`.

**Fix.** A conversation that is taken from the store, at a start or with a shard, counts its wait from the acceptance of its oldest undelivered message, until any mail moves.

**Test.** `mail_waits_alert_stays_silent.py`.

**That fix raised false alerts.** After a restart, an old backlog that was moving read as stalled since its acceptance. The store now keeps when mail last arrived at each recipient, in a row that it writes at most every 10 s.
The test is `restart_counts_moving_mail_as_stalled.py`.
