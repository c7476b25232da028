# One sharing for each message, or one for several

## The problem

A 4 KB message takes about 69 frames and 4.5 times its length on the uplink, and a 256 KB one about 1.5 times. So messages
that are queued for one recipient could go much more cheaply as one sharing. Each must still keep its own id, state, cancel and
deadline. **Each message keeps its own sharing**: such queues are rare in the mission, and joining them weakens three promises.

## The other design

Commit `3a2bf7c` has it, for the protocol, the taps and the simulator's disk, and not for the real store.

When a message is about to be keyed, the unkeyed ones right behind it join it, up to 256 KiB. Nothing waits for company. The
sharing goes by its last member's id, and its header says how many it holds. The recipient decodes it, and then releases or
passes over each member by itself, so offers and accounts do not change.

A sender keys up to 384 KiB ahead of its uplink, which leaves few messages to join. So it was also tried *keyed late*: nothing is
keyed while more than 10 ms of shares are unsent to that recipient.

## Measurements

All are from the simulator at `3a2bf7c`, one run each. Times are virtual, and it charges no CPU for a frame.

    BUNDLE_KIB=256 KEYS_LATE=1 splitmesh-lab sim WORKLOAD --out DIR --seed 1 --observe 8 --idle-s 0 --drain-s 600

Both switches at 0 give one sharing each. Bytes are all the offices' uplink bytes for each message byte, and frames all their
uplink frames for each message. Every message was read, with no breach.

| workload (floor p50, p99) | sharing | messages in company | p50 ms | p99 ms | bytes | frames |
| --- | --- | --- | --- | --- | --- | --- |
| mission (83, 1,151) | one each | | 165 | 1,701 | 1.669 | 109.6 |
| | several | 0.3% | 165 | 1,705 | 1.669 | 109.4 |
| | several, keyed late | 0.8% | 165 | 1,720 | 1.668 | 109.3 |
| thin links (146, 6,048) | one each | | 299 | 8,464 | 1.637 | 117.6 |
| | several | 0.8% | 299 | 8,464 | 1.636 | 117.2 |
| | several, keyed late | 3.2% | 299 | 8,470 | 1.633 | 116.3 |
| bursts (88, 1,318) | one each | | 183 | 1,751 | 1.677 | 109.6 |
| | several | 0.8% | 183 | 1,751 | 1.676 | 109.2 |
| | several, keyed late | 3.2% | 183 | 1,788 | 1.673 | 108.3 |
| one pair, 556 a second (85, 101) | one each | | 2,462 | 4,720 | 1.927 | 81.9 |
| | several | 87% | 1,842 | 3,511 | 1.800 | 34.1 |
| | several, keyed late | 87% | 1,654 | 2,963 | 1.801 | 34.1 |
| one pair, 2,100 a second (3,074, 5,983) | one each | | 11,309 | 22,056 | 1.879 | 84.7 |
| | several | 87% | 9,903 | 19,167 | 1.762 | 35.8 |
| | several, keyed late | 87% | 9,850 | 19,001 | 1.762 | 35.7 |
| one pair, 556 a second, unshaped | one each | | 1.9 | 16.7 | 1.862 | 90.7 |
| | several, late or not | 14% | 1.9 | 16.7 | 1.852 | 84.7 |
| one pair, 2,100 a second, unshaped | one each | | 6.5 | 26.3 | 1.839 | 90.2 |
| | several, late or not | 71% | 6.4 | 26.1 | 1.788 | 53.8 |
| backlog of 500 × 4 KB (4,196, 8,210) | one each | | 18,347 | 36,170 | 4.529 | 69.0 |
| | several, up to 64 KiB | 99.8% | 8,086 | 15,544 | 1.918 | 8.0 |
| | several | 99.8% | 6,496 | 12,690 | 1.537 | 3.1 |
| | several, up to 1 MiB | 99.8% | 5,971 | 11,659 | 1.417 | 1.1 |
| backlog of 500, mission sizes (106,843, 194,250) | one each | | 170,860 | 313,573 | 1.618 | 114.1 |
| | several | 86% | 157,964 | 285,908 | 1.472 | 62.9 |

| workload | made at that commit by |
| --- | --- |
| mission | `mission.py --seed 4101 --offices 600 --seconds 200` |
| thin links, bursts | `variants.py thin-links --seed 4102` and `bursts --seed 4103`, of the same size |
| one pair | `variants.py one-pair --relays 120 --offices 12`, with `--seed 4104 --seconds 20` or `--seed 4105 --seconds 10 --rate 2100` |
| unshaped | The same, with every delay 0 and every rate 100 Gbit/s. |
| backlog | `variants.py backlog --seed 4106 --offices 12 --bytes 4096`: all due at once, on 2 Mbit/s. |
| backlog, mission sizes | The same, with the sizes of seed 4104's first 500 messages. |

The three network-wide workloads gain at most 0.3% in bytes and 1.2% in frames, and p99 is up to 2% worse. Keying late was
expected to find the mission's short bursts, and does not: their messages come 200 ms apart on average, by when the last has
usually left.

It pays only where one pair has a long queue. Both shaped one-pair runs do: they span 1 Gbit/s and about 80 ms, and neither
design keeps up with either rate.

## What it costs the promises

A share's bytes may never change, and each share depends on every member. So to send one member again takes the bodies of all.
Secrecy against relays, order and exactly-once delivery are untouched. `crates/lab/tests/sim/bundles.rs` at that commit plays
the first three rows both ways, with 50 messages in flight.

| case | one each | several |
| --- | --- | --- |
| A message is settled, and a neighbour is not yet collected. | Its body and key are erased. | Both stay on the sender's disk, with no limit in time. Erasing them would break recovery: a recipient that lost its disk could not get the neighbour back, nor may it be shared afresh. |
| A keyed message is cancelled, or passes its deadline. | No more of its shares are sent. | It is `failed` and never shown, but the sender goes on sending it, and the recipient's node decodes it. |
| One keyed body is damaged. | That message fails. | All 50 fail. Before keying, the rest can still go alone. |
| A ledger is stranded, or fails a tightened policy. | That message fails. | Every undelivered member fails. |
| A recipient loses its disk, or its key goes to a successor. | It is sent what was uncollected. | Its node is also sent the collected neighbours. |

`explore --seeds 0..2000`, which queues far more than the mission does, put 70% of its messages in company when keyed late. 135
were given up for a neighbour's damage, and 450 were cancelled and stayed in a live sharing. Seed 399 failed: a sharing of 24
messages was given up as `stranded` 17 minutes after the last fault. Its cause was not found. With one sharing each, no seed failed.

Two ways round were not built. Encrypting each member under a key of its own, kept apart from the sharing, would let the sender erase
one, but erasure would then rest on a cipher, and damage would still spread. Keeping the shares in place of the bodies erases
nothing, since they decode to the bodies.

## The choice

One sharing each. The mission gains nothing from the other, and staff who cancel a message or have it collected should not find that
its fate hangs on another.

What this gives up: a backlog of 4 KB messages on a thin link takes 2.9 times as long, and as many times the bytes, and one of mixed sizes 10%
more. An application that has many small records for one office gets the same gain by sending them as one message.

The case to reopen it is one busy pair held back by CPU: at 2,100 a second it saves 40% of the frames, which only real processes can
price.
