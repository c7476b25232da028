# Refused channels wait long after the mailbox has room

**Open.** Found by an independent tester (a model) in 0.7.0.

**Promise.** "Mail that does not fit waits at its sender as `mailbox_full`" (docs/mailboxes.md).

**How it shows.** A mailbox refuses 50 KB on each of 40 channels, and its quota is raised. After 90 s all 40 still read `mailbox_full`. Before refusals were kept by stream, all were held in 8 s.

**Cause.** `Pace::on_refused` multiplies each stream's pause by the number of refused streams, and all pauses begin together. So nothing is tried for 500 s here, and by the same sum for three hours with 1 MiB on each.

**Fix to try.** Stagger the pauses, so that one stream is tried at each turn, and end them all when a refused message is held.

**Test.** `mailboxes/refused_channels_outwait_room.py`
