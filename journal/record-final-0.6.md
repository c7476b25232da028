# The last check of the record, for 0.6

An independent tester (a model), who wrote none of the product, repeated [the check](record-0.6.md) on `67760203`, after the last fixes. No run breached a promise.

## The promises

`O` is `outside_check.py`, `M` is `mixed_check.py`, and `K` is `lab_check.py`, whose taps see what relays see.

| from | promise | check |
| --- | --- | --- |
| brief | Accepted mail is delivered exactly once or reported failed, across crashes. | O, M, K |
| brief | A recipient never gets other bytes. | O and K, with six jammers; M |
| brief | No 20 relays and no operator see a threshold, over all attempts. | K, for each sharing; the audit in O and M, on the sender's word |
| brief | Each pair's mail keeps its order. | O, M, K, within a channel and priority |
| brief | With no safe plan, mail waits. | O `never_weaker`; K, on each sharing's shape |
| promises.md | A large file is one message, and each piece keeps the cap. | M, K |
| promises.md | Mail in flight outlasts several operators, and each rescue keeps the cap. | M, K |
| promises.md | Stock counts in its message's cap, and never serves twice. | K |
| members.md | One zone of three can be lost with its disks, and the office goes on. | M, K |
| protocol.md | An overloaded hub reads all its mail in the end. | K |
| api.md, store.md | States, marks, keys, claims, cancels, deadlines, tokens and erasure hold, as [listed before](record-0.6.md#the-promises). | O, M |

## What the checks lacked

No case of K put a large file before the taps or overloaded members, and none had to reach a rescue or read mail with a zone out. The new case `together` fails unless it counts all four, and spent stock.
M ran no audit, and now audits every office. Both additions passed a trial with seed 6400 on `2c8989fc`.

## The runs

Each ran once, two at a time, on an otherwise quiet machine. The build was a debug one with the planted bugs compiled in, and none switched on.

| check | messages | what it reached | result |
| --- | --- | --- | --- |
| K `together --seed 6411` | 24,321 | 16 large files, 11 of them under way at a fault; 651 rescues; 8,759 read with a zone out; 185 spent stock; 11,533 unread at one fault | All read. The longest wait was 26 s, for a file. |
| K `stock --seed 6412` | 438 | 286 spent stock; 13 rescues; three restores and a wipe | All read |
| M `--seed 6413 --seconds 70 --outages --extras --threads 4` | 5,371 | 74 files of 2,150 MiB; 30 rescues among 5,766 audited ledgers; 8 outages of a zone, 4 with its disks | All 15 checks held. |
| O `--seed 6414 --seconds 45 --members --threads 4 --churn --jammers LAB` | 8,244 | 19 large files; 17 faults of members; 21 restarts and 6 rollbacks of offices; too few relays once | All checks held. Rolled-back senders forgot 2,068 messages, which the fault model admits. |

The same four passed with seeds 6401 to 6404, on a build whose commit is unknown: it was made five minutes before the last changes landed.
There `stock` lost one message of 446, which was due 0.5 s before its sender's only disk was wiped. [The fault model](../docs/promises.md#the-fault-model) admits that.

## Can the checks fail?

| control | result |
| --- | --- |
| `RetryOffLedger` planted in the product, under `together --seed 6411` | 1,248 breaches |
| `StockOffLedger`, likewise | 168 breaches |
| M's 15 doctored rows, and O's doctored records | All caught |
| A recount of `observed.csv` by a separate script, which is not kept | Of 25,489 sharings, the worst coalition had exactly `z` shares in 25,441, fewer in 48, and more in none. 16 messages both spent stock and were rescued. |

## Not covered

- The brief words the cap for each message. It is checked for each sharing, and the sum over a message's rescues is not.
- That the taps saw every piece of a file. The lab asks that only of the last, though it judges each piece that they saw.
- A fault planted in the rescue itself.
- Revocations, rotations and splits, so not the last fixes to the roster. Mailboxes and upgrades.
- A release build, separate machines, the mission's size, or overload for longer than a burst of 6 s.
- Power cuts, wrong clocks, and damaged or full disks.
