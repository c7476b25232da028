# The first speed work of 0.8: what it gave, and what it bred

Six changes were built side by side in about an hour, and each then went to an independent tester (a model). [Where the time goes](where-the-time-goes.md) has the figures.

## What testers found

| change | its page | found | new with the change |
| --- | --- | --- | --- |
| Syncs that overlap | [syncs-off-the-path](syncs-off-the-path.md) | A start undid a commit without naming its mail. Nothing else in 1,571 power cuts. | Yes |
| Changed words in the log | [one-log](one-log.md) | Three losses at members that start while reads fail, and a lost `redo` that `repair` hid | The last. The losses are in 0.7 too. |
| Members' readers | [members-read](members-read.md) | One dead member undid the shorter barrier's gain. | Yes |
| The offices' budget | [budget-for-trouble](budget-for-trouble.md) | A stolen office could empty it. One way is closed, and others are known from reading. | Yes |
| Relays' dials and news | [relays-dials](relays-dials.md), [news-in-one-sync](news-in-one-sync.md) | A retired key's revocation passed a closing in an outage. The builder had met that race, and a longer wait was no cure. | No |
| Code on huge pages | [cold-code](cold-code.md) | It was only read and timed. It has not run on ARM. | |
| Invitations; support | [invitations](invitations.md), [support](support.md) | Four; none | Yes |

**Every loss was again a fault during a start.** The third was found only because its neighbour's author wrote down a doubt from reading, and someone else was asked to turn that into a script.

## Three gains that have a price

| gain | what is weaker than in 0.7 | why it stays |
| --- | --- | --- |
| Content is synced beside the flush: three syncs less in each wait | If a crash loses a commit's count and two blocks of one body, the commit's sound messages are undone too, and named in the log. | Two bad blocks of a body were already beyond the fault model. No single fault costs anything. |
| The same | A power cut that also loses `commits` can leave an unconfirmed send or a draft `corrupt`. | Accepted mail arrives. |
| Relays sync repeated news up to 5 s late | If nearly all of an office's relays lose power in that time, its rollback brings marks and an audit's doubt, but no warning, and no token is suspended. | News is still durable within 30 s of the change, as before. A common tick would have had the same gap. |

## Wrong guesses

- **That one more thread costs nothing.** The count's thread put 3,600 nodes over the kernel's default of 32,768, and the mission no longer started. No test runs it at full size, so only the benchmark showed that. The lab's nodes now log without a thread.
- **That a gain on a crowded machine holds on a quiet one.** Huge pages gave 15 to 20% on shared Xeon cores with no link-time optimisation, and 3 to 9% on a quiet AMD machine with it.
- **That the two commit loops should be merged first.** The plan's first step would have given a plain office three more syncs in series.
- **That the jam was the offices' doing.** With their pings on a budget, relays' own asking for votes held it up.
- **That fewer syncs or less CPU would shorten the mission's waits in memory.** They did not move, since nodes there mostly wait for the network.

## Not shown

- One machine's flood of notes in memory fell by 6 to 15%, which was not traced. The count's thread and its mirrored slot are the first suspects.
- The sweep of failing calls has still not run to its end. That of blocks passed whole only at a plain office.
- No record of clients was checked against the promises after these changes, beyond CI's four outside checks.
- Builders timed their changes on a machine with a load of 100 to 300, and most had no release build of the starting point. Only the figures of quiet machines should be quoted.
