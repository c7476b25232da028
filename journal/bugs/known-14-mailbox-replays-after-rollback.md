# A mailbox replayed collected mail to a recipient that a snapshot had rolled back

**Found by.** The project's own documents. A script repeated it on real processes.

**How it showed.** Snapshots rolled back a recipient and its mailbox. Collected mail was shown again, with no `redelivered`.

**Cause.** Parcels are sealed for one store, and a restore voids them by claiming a new one. A snapshot leaves no trace, so nothing was claimed.

**Fix.** `Hello` gives the epoch and number of the office's start, and a relay remembers the last that served. If more relays than there are jammers
say that another start was no earlier, the store claims a new epoch. Their answers come before it serves, so before it opens any parcel.

**Test.** `tests/bugs/mailboxes/mailbox_replays_after_rollback.py`, and the simulator's
`held_mail::relays_tell_a_recipient_of_its_rollback_so_that_it_opens_no_parcel_twice`.

**Cost.** A few bytes in `Hello`, and about 70 for each office at each relay. Relays of 0.4 remember nothing. After a rollback, held mail waits for
its sender's next shift.

**A wrong guess.** That a start is always on disk before it serves. Explorer seed 2037 had one whose disk was stalled, so the next had the same number, and
took itself for rolled back. A serving `Hello` now names its start only once that is stored.

**Tried on paper.** A count of starts in the roster would be durable, but each office's start would then cost every node an update, every morning.
Claiming an epoch at each start would also have voided tombstones.

## A snapshot of the very last run

**How it showed.** Such a snapshot has the number of the run that it undoes, so it looked like a crash, to the relays too.

**Fix.** `Hello` also says how many messages the store has been delivered. After a delivery the office tells the 25 relays that linked first, at most every 30 s, and again as it stops.
A start that has fewer has gone back. The count comes from the store, once it is durable, so no crash and no stolen peer can make a sound store seem behind.

**Test.** `tests/bugs/mailboxes/mailbox_replays_after_live_snapshot.py`, and the simulator's `held_mail::relays_tell_a_recipient_of_a_rollback_within_its_last_run`.

**Cost.** About 3 KB on the uplink for each 30 s in which mail arrives.

**Tried.** The 25 frames first left in one burst. Explorer seed 1748 then passed its bound on a wait: a link of 400 kbit/s was measured at 94 for 16 s. That seed has the same misreading without them,
at a kinder moment, so the burst may only have moved it. They now take a sixteenth of the uplink.

**Rejected.** An independent reader (a model) proposed to mark every parcel that was sealed before an unclean start. An office whose shifts end in power cuts would then have all its mail marked, and
failed mail would still be replayed.

## Relays that restart

**How it showed.** Relays held the starts only in memory, so after a restart of them all a rollback went unnoticed.

**Fix.** A relay writes each change to its file `starts`, on a thread of its own, and reads that when it starts. Each office has a fixed place with a hash, so a torn or stale entry only loses a witness, and accuses nobody.

**Test.** `tests/bugs/rollbacks/relays_forget_a_rollback.py` and `relays_forget_a_senders_rollback.py`, which were both marked as failing.

**Cost.** A thread, 128 bytes for each office, and a small synced write for each start or news of deliveries. A seized relay's disk shows how often each office has started, and how many messages it has had.

**What is left.** A relay that is replaced takes its file with it. At 5% an hour, enough of the 25 that heard of the last deliveries are left for about a day, and of the 240 that heard of a start for about three.
And the relays have not heard if every delivery that a snapshot undoes came in the last 30 s before a crash, just after another. Both cases also need a mailbox or another office that went back.
[Unwitnessed starts](../unwitnessed.md) later mended `tests/bugs/rollbacks/new_relays_miss_a_rollback.py`.
The simulator's `a_replay_after_the_rollback_of_deliveries_that_no_relay_heard_of_is_marked` shows the second case, and is expected to fail.

**Set aside.** An office could take itself for rolled back whenever too few relays remember it. That would void or mark all the held mail of every office that was off for a long weekend, which is what mailboxes are for.
Making each delivery wait for a quorum of relays would close the last 30 s, at a round trip and 25 frames for each. Neither was built.
