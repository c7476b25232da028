# The jam in the simulator

At scale, [mail stalled for 21 and 127 s](zone-outage-at-scale.md#the-jam) after a fault that was over in seconds. An independent tester (a model) then showed a jam on three cores: with packets passing one forwarder
that is 80% used, an operator's silence of 8 s jammed the network until the load ended. That depended on the seed and the cores. The simulator had no loss of packets, so it could not play that case. Now it does, in 9 s of one core. [The cure](budget-for-trouble.md) came later.

## The model

`crates/lab/src/sim/bottleneck.rs` is one forwarder for all packets, at the end of each path. It takes a fixed time over each, whatever its size, and drops a packet that would wait over a limit. It exists only once a test asks for it.

A drop holds up its connection. TCP resends after a round trip and 200 ms, or 1 s for a dial, or a round trip after a later packet gets through. A lost resend doubles the pause. What is written meanwhile costs nothing, and joins the next resend.
The paths' delays lie beneath this TCP, where the lab's lie above the real one.

| left out | which way it errs |
| --- | --- |
| A congestion window | Harsher than TCP for a busy connection. Here the average link carries about one packet a second. |
| Resends of packets that are only late, and timeouts that follow the queue | The first is kinder, and the second harsher. |
| Bare acknowledgements, and their loss | Kinder. Their cost is in effect part of each packet's. |
| Packets of 1,500 bytes | A record is one packet, as in the tunnels and on loopback. |

Processors needed nothing new: `slow_down` and `share_processor` limit their speed, and a pause stalls them. The two do not combine, since what arrives during a pause is charged at once.

## Settings that jam

`crates/lab/tests/sim/jams.rs` has the mission's network with 30 offices that have all met, 120 relays, six jammers, `--load 4 --links 10`, and about 20 evenly spaced messages a second. The queue is 100 ms, and the forwarder's speed is set by
the first 6 s of packets. The load goes on for 30 s from the fault's start. Unread mail counts as far as it has waited, so the figures for jams are lower bounds.

| used | fault | seeds with a wait over 10 s | longest wait, s | median of the last 10 s |
| --- | --- | --- | --- | --- |
| 80% | none | 0 of 10 | 0.3 to 0.7 | 0.16 to 0.19 |
| 80% | **an operator is silent for 8 s** | **10 of 10** | 12 to 26 | 3.1 to 4.9 |
| 80% | **half speed for 3 s** | **9 of 10** | 9 to 30 | 0.8 to 3.4 |
| 65% | the operator | 0 of 5 | 0.9 to 1.3 | 0.15 to 0.18 |
| 65% | half speed | 1 of 5 | 6 to 12 | 0.15 to 0.18 |
| 90% | **none** | 2 of 5 | 0.3 to 20 | 0.18 to 4.5 |
| 90% | the operator | 5 of 5 | 27 to 28 | 4.9 to 5.0 |
| 80%, after a rest of 60 s in place of 3 | the operator | 3 of 3 | 20 to 26 | 4.1 to 4.7 |
| 80%, with a queue that never drops | the operator | 0 of 3 | 1.3 to 6.8 | 0.18 to 0.83 |

These were the first settings tried. One seed each with 50 offices, and with 70 and 240 relays, jammed too. At 65% the simulator recovers from half speed, where the one real run did not. At 90% no fault is needed.

```sh
cargo test --test sim jams::a_busy -- --nocapture                   # prints each second's frames
cargo test --test sim sweep_of -- --ignored --nocapture | grep -v ' packets, '
```

## What fills the forwarder

Each second, as a mean over the ten seeds at 80% with the silent operator, which returns at 8 s. The forwarder passes about 5,050 packets. Frames are counted where they *arrive*, so what TCP still holds is missing.
A frame between offices is counted once, and takes at least two packets. One that has a report counts as that, whatever else it has.

| | before | 0 s | 1 s | 2 to 7 s | 8 to 19 s | 20 to 29 s |
| --- | --- | --- | --- | --- | --- | --- |
| packets offered, with resends | 4,052 | 4,550 | 5,609 | 7,640 | 8,534 | 9,613 |
| packets dropped | 0 | 0 | 274 | 2,667 | 3,499 | 4,585 |
| shares, with those of repairs | 1,790 | 1,659 | 1,528 | 1,382 | 1,251 | 1,199 |
| pings | 146 | 431 | 406 | 838 | 1,165 | 1,292 |
| pongs | 145 | 398 | 396 | 784 | 1,108 | 1,206 |
| link reports | 5 | 15 | 427 | 537 | 404 | 357 |
| asks for an answer on over two lanes | 0 | 0 | 8 | 45 | 86 | 97 |
| other asks | 8 | 13 | 11 | 8 | 13 | 18 |
| answers and receipts | 48 | 30 | 28 | 66 | 82 | 104 |
| `Hello`, which begins a link | 0 | 0 | 0 | 0 | 57 | 4 |
| other frames | 44 | 62 | 35 | 45 | 170 | 189 |
| repairs, by the offices' own count | 1 | 6 | 3 | 3 | 12 | 16 |

**The first drops come with the round of reports, and pings then hold the jam.** In the end pings and pongs are over half of the frames that arrive, against an eighth before. Pings of doubt and pings for rates look alike on the wire, and were not told apart.
Repairs stay few here, where the real runs had as many shares of repairs as of first waves. So **these tests may pass with only the loop of reports and pings broken.** A queue that never drops jams far less, which points the same way. Check a cure on real processes too.

## After a fault has passed

**An interruption of 3 s reproduces** (`after_effects.rs`). An office sends 200 KB every 0.4 s. From 10 to 20 s after the interruption the median wait is 0.71 to 0.75 s, against the control's 0.36:
on 9 of 10 seeds if its link dropped, and on all if its recipient stopped. Real processes had 0.75 and 0.37.

**A starved office does not.** Real senders that ran for 3 ms five times a second were 6 to 15 times slower a minute later. Here one was paused in that way for 20 s, and 10 s later its 10 MB took within 1% of the control's time.
That held in all of some 20 settings, on two or three seeds each: 100 and 1,000 Mbit/s, rates declared or not, delays of 0.2 to 20 ms, jitter up to 4 ms, 0 to 150 µs a frame, and 1 to 20 notes a spell.
The likely reason, which was not confirmed: `Probes::take_round` sees loss only in pongs that are read over 200 ms out of turn. A real process is stopped in the middle of a turn, with some sockets read.
A simulated one reads all that waited in one instant and in order. The test was not kept, since it would pass with the bug there.

Restarts of several operators on shared processors were not tried.

## Today's timers and rations

From reading the code. Paths are under `crates/protocol/src`, and values are in `tuning/`. "Safety" asks whether a promise could break if the value moved.

| file | constant | what it guards | safety | goes to |
| --- | --- | --- | --- | --- |
| `conversation/send/transfer.rs`, `repair.rs`, `credit.rs` | `receipt_grace` 80 ms, backed off to `heartbeat` | When a receipt is late, and so when a repair begins | No | estimate |
| `conversation/send/polling.rs` | `stall` 50 ms, `heartbeat` 2 s | Pauses between polls | No | estimate |
| `conversation/asking.rs` | `answer_grace` 150 ms, `lag`, `longest_lag` 60 s | When an ask is repeated | No | estimate |
| the same | `few_lanes` 2, `path_memory` 30 s, `tries` 4 | Two lanes or eight, and when a peer is unreachable | No, but one wide ask gets past jammers | budget |
| `conversation/send/launch.rs` | `crowded_delay` 400 ms | Holds mail for the receipt before it | No | estimate |
| `conversation/send/rescue.rs`, `transfer/plight.rs` | `rescue_pauses` 125 ms to 3 s, `TELLING_REPAIRS` 3 | When a transfer is shared anew | Each rescue is a further sharing, so only ever later | estimate, with today's as floor |
| `conversation/control.rs` | `uplink_parts_for_control` 1/4, `uplink_parts_for_challenges` 1/16 | Frames that a peer or a jammer can provoke | No | budget, with a cap for each peer |
| `office/probes.rs` | `uplink_parts_for_probes` 1/32, `most_probe_kbit_s` 128 | Asks to absent peers | No | budget |
| `office/lost_receipts.rs` | `UPLINK_BYTES_PER_RECEIPT` 64 KiB | Receipts that go again | No | budget |
| `link_manager/detector.rs` | `ping_grace` 200 ms, `timeout` 3 s, `lateness.rs` | When a link is doubted or given up | No, but `timeout` also enters `turns_at_rest` | estimate |
| the same, and `queries.rs` | `BATCH` 16, one search in `memory` 10 s; `compare` | Pings of doubt | No | budget |
| `link_manager/reporter.rs` | `announcing` 0.5 to 30 s | Rounds of reports | No | budget |
| `link_manager/rates.rs`, `rates/loss.rs` | `least_probe_bytes` 4 KiB, `wants_pings` | Pings for rates | No | budget |
| `link_manager/rates/probes.rs`, `loss.rs`, `host.rs` | `RESEND` 200 and 150 ms, `LONGEST_WAIT` 1 s, `long_queue` 120 ms | What counts as loss, a queue or the host's delay | No | estimate |
| `link_manager/dialler.rs`, `dialler/`, `probation.rs` | `retry` 0.25 to 60 s, `stuck_pause` 2 s, `first_dials`, `dial_ahead` 0.5 s | An office's dials | No | budget; each slot keeps its backoff |
| `relay.rs` (`link_to`) | `retry.shortest`, for each neighbour alone | A relay's dials | No | a relay's budget |
| `link_manager/confirmation.rs`, `anchor.rs`, `links/witnesses.rs` | `upkeep_pause` 4 s, `cut_off` 12 s, `testimony_life` 60 s | How long an office goes by its rules unconfirmed | **Yes** | stays, outside the budget |
| `guards/twins.rs`, `links.rs` | `proof_life` 15 s, `longest_blocked` 60 s, `RelayTuning::timeout` 20 s | Twins, and shares that rest in a queue | **Yes** | stays |
| `conversation/send/stock.rs`; `crates/group` | `stock_life` 1 h; the members' timers | How long key that was sent ahead lasts; elections and failover | **Yes** | stays |

Every ration above is a share of the *uplink*, or a pause for one peer or slot. None of them shrinks when answers grow late, and a forwarder fills while each uplink is nearly idle.
Lateness is estimated four times over: `Asking::lag`, `Lateness`, `pong_lag` and `Host::jitter`. The receipt's deadline in `note_sent` uses none of them.

## A design, not yet tried

**One estimate.** Keep how late pongs are, as a smoothed mean and deviation in the manner of RFC 6298. Feed it only lateness that more relays than jammers show, at more than one operator, as `Lateness::shared` does.
So neither six jammers nor one dead operator raise it, and a dead operator is left as soon as today. Every timeout marked *estimate* becomes its path's delay, today's grace, and the estimate. It halves every 2 s without a new late sample,
so it needs no traffic to come back. A peer's own `lag` stays for the queue at its end, and decays by the same clock.

**One budget.** Count frames, since frames are what a forwarder or a processor pays for. An office earns a fraction of the first waves' frames that were acknowledged, and a small floor each second, as a retry budget does.
Both are divided by one and the estimate over `queue_target`. The account holds enough to route round one dead operator at once. It pays in this order: a transfer's first repair and one wide ask, pings of doubt,
dials, reports to peers with mail under way, other reports, and pings for rates. What it cannot pay for waits and is merged, and is never queued twice. A ping that was not sent is no evidence against a link.

**Rates.** A rate that fell returns by time to the declared or last proven one, unless a queue is seen again.

Build the estimate first and measure, since it removes the false alarms that the budget would only ration. The fraction and the floor have to come from sweeps: at 90% use there is only a ninth to spare.
