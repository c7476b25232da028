# The fixes of wrong answers

After [the first fixes](fixes-of-0.7.md) came the 104 scripts in which 0.6.0 answered wrongly or stuck, and the known bugs that lose, leak or misreport mail. Three of those scripts still fail, all about limits: `keys_pass_the_outbox_limit`, `one_draft_stops_incoming_mail` and `queued_bulletins_take_memory`. Nobody reached them.

## What the fixes bred

Three testers (models) began on the code before these fixes, for 50 minutes. Then a new one read each group of fixes, for 15 to 30 minutes.

| tester's part | finds | made by these fixes | since fixed |
| --- | --- | --- | --- |
| Before: the record of requests | 4 | 3 by the first fixes | 3 |
| Before: the page and tokens, and then the tokens' fixes | 16 | 3 gaps in them | 15 |
| Before: upgrades, backups and repair, and then the store's fixes | 7 | 2 | 6 |
| Members | 4 | 2 | 4 |
| The store, and tokens again | 7 | 7 | 6 |
| Cancels, room and states | 6 | 5 | 3, and 2 in part |
| The roster, jammers and audits | 8 | 3, and the rest are mostly gaps in them | 3, and 2 in part |
| Readers and idempotency keys | 7 | 7 | 6, two by undoing a fix |
| The page, keys in memory, the guard and proxies | 6 | 4 | 5 |

From the store's row on, each tester fixed its own finds, and **nobody has tested those fixes.**

Tokens' files bred bugs three times in a row. We put marks in `data`, which a restore lost. We took 0.6's `.revoked` files for revocations, which shut out every token from before a growth. Two lists that must agree then let two revoked tokens back. All of it serves to tell a moved folder from a copy. To void every copied token would end that, at the cost of new links after a move.

We also undid a note in `/dev/shm` of which mail had been shown (K26). A run with no link and a rollback brought collected mail back unmarked, and a missing mark is worse than a needless one.

The record check had 102,309 messages and 1,697 faults in 20 runs before the fixes, and caught all 20 planted errors. After most of them it had 27,572 in four runs. Neither showed lost, altered, misordered or unmarked repeated mail. Its flags after mergers, rescues and skewed relays were judged expected, and not traced.

## What they cost

`workloads/measure.py mission --seed 81002 --seconds 40 --drain-s 25 --scratch /dev/shm`, with 3,000 offices and 600 relays. The builds ran in turn on a virtual AMD EPYC of 32 cores, with no link-time optimisation. Every run read all 22,212 messages, with no breach. The host disturbed the first pair.

| | 0.6.0 | 9b802ccd |
| --- | --- | --- |
| p99 over the floor | 1.395; 1.375; 1.372 | 1.384; 1.373; 1.371 |
| p50 over the floor | 2.297; 2.247; 2.244 | 2.284; 2.257; 2.246 |
| p99 to `accepted`, ms | 103; 29.8; 18.6 | 74.8; 27.9; 19.1 |
| uplink bytes a byte | 1.676; 1.677; 1.677 | 1.676; 1.677; 1.677 |
| CPU a message, ms | 44.4; 42.1; 40.8 | 44.6; 43.6; 42.7 |
| a hub's CPU a message, ms | 7.33; 8.01; 7.87 | 7.81; 8.14; 8.12 |
| syncs a message | 21.1; 21.5; 21.6 | **23.1; 23.4; 23.4** |
| a hub's peak memory, MB | 117; 116; 108 | 115; 116; 116 |

The lab's nodes do not wipe freed memory as the program does, so that table leaves it out. This one has the real program, under `bench/beside-nats` with seed 81003. Twenty senders offered a hub 40,000 notes of 4 KB a second for 10 s, over 120 relays, with no drain or check for breaches.

| | 0.6.0 | 9b802ccd |
| --- | --- | --- |
| read a second | 23,860; 24,380; 24,631 | **19,821**; 25,497; **20,063** |
| the hub's CPU a message, µs | 237; 237; 224 | **285**; 226; **286** |
| its peak memory, MiB | 217; 215; 212 | 227; 211; 235 |

The median is 18% lower, though one run was the fastest of all. We did not trace which fix costs that. Folders were in memory, so neither table shows what the bodies' parity costs on a disk.

## Not fixed

| how far we got | bugs |
| --- | --- |
| Built and undone | K26, K27 |
| In part | K5, K6, K13, K16 (TLS nonces), K23, K32, K38, K42, K61 (parcels' ledgers are only in the audit) |
| Tried in a browser, and failed | K22 |
| An argument that nobody has checked | K18 |
| Not reproduced | K53, K59 |
| No attempt in code | K11, K14, K17, K20, K24, K25, K33, K34, K37, K41, K43 to K46, K48 to K52, K55 to K57 |

The loosened tests are still to do, as are most unexplained failures and the places where documents disagree. L3 is fixed, and L6 and L7 did not reproduce.

## Tests that are looser than before

| test | what it lost |
| --- | --- |
| `repeats_at_the_same_moment…` | Its racing repeats no longer add disjoint offices, which now gets 409. |
| `scrub_never_reaches_new_mail` | One bad block need not heal. |
| `silent_anchor_stays_vouching` | Its replacement in the simulator does not ask `doctor`. |
| `lost_history_stops_every_export` | Its later period has no mail, so that new check proves little. |

These changes have had no second reader: `offices_that_are_never_on_together…`, `upgrade_keeps_the_logs_end_on_one_disk`, the tests that went with K26's note, and the testers' edits of their own scripts.
Most scripts of over a minute were not looped ten times. Many new Rust tests were not run on the old code, though their bugs' scripts were.

## Leads

- A collect names no claim, so a late one lands after a second worker has failed halfway. A snapshot's rollback revives leases.
- A forked voter, or a forked learner during an upgrade, exits at once, so the others may wait for it.
- At an upgrade after a power cut, a damaged member with a lower id may beat the only sound one. `member list` then gives wrong advice to one that waits.
- Beside a full uplink, a downlink that rose from 1 to 20 Mbit/s brought mail no faster for 150 s. On 64 kbit/s, an urgent note waited over 60 s after ragged collects and a restart.
- A 0.5 file whose first piece failed is never cleared. `keep_seat` never retries a failed write.
- Drop folders of 0.6 and 0.7 lock different files, so both can run.
- With parity, restoring or growing needs more disk for short mail than the guides say.
- SIGKILL of both the guard and its feeder leaves the command hanging, or with a cut message if `tail` dies too.
- The page's test of a paused office timed out once, and then passed 12 times.
