# Refused channels wait long after the mailbox has room

Found by an independent tester (a model) in 0.7.0.

**Promise.** "Mail that does not fit waits at its sender as `mailbox_full`" (docs/mailboxes.md).

**How it shows.** A mailbox refuses 50 KB on each of 40 channels, and its quota is raised. After 90 s all 40 still read `mailbox_full`. Before refusals were kept by stream, all were held in 8 s.

**Cause.** `Pace::on_refused` multiplies each stream's pause by the number of refused streams, and all pauses begin together. So nothing is tried for 500 s here, and by the same sum for three hours with 1 MiB on each.

**Fix.** Each stream's pause ends one turn after the others', so something is tried as often as with one stream. When a refused message is held, the smallest of the others is tried at once. Ending all pauses then would send all of them in vain for each one that fits.

**Test.** `mailboxes/refused_channels_outwait_room.py`
