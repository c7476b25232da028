# The simulator, and what it found

## The problem

The promises have to hold through crashes between any two steps, old disks and lying relays. Real processes reach few of those
orders, and never the same one twice. The same tool had to predict waits and bytes at 3,000 and 30,000 offices, before a change
is worth a run on real processes.

## One heap, or a heap for each host

The first version (4fc5be9) had one event heap and shared connections. The second (ed7aa50) gives each host its own events, and
moves time in windows as long as the shortest delay, in which no host can affect another.

| `mission.py --seed 5 --seconds 60`, with 330 idle seconds after it | wall | CPU | memory | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| one heap | 226 s | 224 s | 1.5 GB | 169 ms | 1,615 ms |
| a heap for each host, 8 threads | 100 s | 279 s | 1.8 GB | 169 ms | 1,599 ms |

Both ran on a shared 32-core machine, the second at a load average of 50 to 170. The wrong guess was 2 million events a second,
which a bare heap does. With real machines behind it an event took 8 µs, spread over hash lookups with no function above 7%.
Huge pages took set-up from 86 s to 82 s. So only threads could help.

## What the witness knows

The lab's `check` sees only the record, so it must excuse anything near a rollback. The witness keeps a history inside each
model disk, which rolls back with it. "Delivered twice to one disk" is then exact, and needs no slack in time.

Most seeds use a small policy (1 to 3 spies, 1 or 2 jammers), so that a dozen relays are as tight as 36. A seed costs 0.04 s of CPU.
Each uses only some kinds of fault, and gaps between faults are spread evenly over the orders of magnitude from 100 µs.

## Bugs

| found by | bug | fix |
| --- | --- | --- |
| seeds 56, 76, 103, 121 (37 of the first 2,000 failed so) | A message within the allowance never asks for a grant. A recipient short of ungranted memory evicted it on every attempt, until it failed as stranded. | d79abb6: grant unasked after an eviction. |
| 817, 1477, 2391, 3043 | Shares queued for a slow link left after a merger had broken their ledger. A coalition saw 9 shares with `z` = 6. | 7c0da95: drop the queues when the rules change. |
| the thief who lies about sizes | A 32 KB part that claimed an 8 MiB share reserved all of it: 336 MB in ten rounds. | 7c0da95: grow with the bytes that come. |
| 1618, and 256 kbit/s | A stall was 50 ms without a share, and a share took a second. Asks queued behind shares, so the recipient looked unreachable. | 44d1693: judge by the link's pace, and send a receipt every 2 s while shares arrive. |
| five senders to 400 kbit/s | Dropped flights began again while their shares were still queued. Of 15 messages, 9 arrived in 15 minutes. | 20912d5: wait for an account first, and as long as answers take. All 15 in 380 s, with none resent. |
| 980, 21514 | With no rate in its settings a sender gave its links more than a minute's worth. They were closed as stuck, for ever. | 0e3a505: pace to what gets through. Five such senders resent 22 shares of 1,009, down from 384 of 1,404. |
| the test for that | A grant lapsed between two repairs, and most of a 25 MB sharing was evicted. | d727cde: a grant that nobody else wants lasts a minute. |
| 5828, 11105, 21115 | An offer left a message out before its withdrawal was durable. After a crash it was pending, had been passed over, and failed with no cause. | 4e71dfc: hold the offer for the sync. |
| 5733, 12812 | A successor's roster began with an update that the relay had moved past. The relay hung up before the one that enrols it. | 4e71dfc: an outdated update closes nothing. |
| 6110 | An office with one stale relay left never asked an operator's lasting address. | 4e71dfc: ask whenever links are short. |
| `limits` | An offer lists 200 runs. With uncollected mail in each, no later run was delivered. | d727cde: leave out runs that only await collection. |
| 56640 | After a restore a message had two sharings. The dead one filled the grant, and the living one was evicted each time. | 9b37ddf: evict the one that has stopped. |
| 30,000 offices | A thousand hubs each linked to all 6,000 relays, so links for each office grew with the network. | The lab gives a hub 600. |

None gave wrong bytes, a repeat or a false `delivered`. One broke the cap, and most of the rest were failures to make progress on
thin links. A seed keeps its network and faults, but timing moves with the protocol, so `regressions.rs` also aims a test at five
of these. Each of the five fails with its fix taken out.

## Checks that were wrong

- "`redelivered` is never set in a recipient's first run." A first run cannot tell itself from one after a wipe, so once the sender
  has restarted the mark is right. The check now needs both offices in their first run, and so does `maybe_delivered`.
- "Mail for a revoked office settles." It waits for the successor. The check now demands that it says so, then appoints one, and
  demands that it settles.
- "Only a wipe and then a restore can reorder." Seeds 1313 and 1987 showed the same dead end when both offices go back. What matters is
  that a restore brings back a message that the sender had let go, and that the recipient's disk never heard of its run. The check
  excuses exactly that, and counts it.

## Can the checks fail?

Beside the six planted bugs, eight more faults were put into the protocol, one at a time, for 1,000 seeds each.

| fault | seeds that caught it |
| --- | --- |
| shares leave before the ledger is durable | 1,000 |
| a receipt leaves before the message is durable | 136 |
| `redelivered` is not set after a rollback | 85 |
| `maybe_delivered` is not set after a restart | 8 |
| talks count without an echo | 5 |
| an unkeyed message of an earlier run fails without asking | 0, then 17 |
| beginning a run does not close the others | 0, then 3 |
| a dead run's late answer displaces the living run | 0, then 0 |

The three zeros led to one seed in six drawing only snapshots, restores, restarts, cancels and late frames (98fdf2d). The last fault
is still held only by a unit test in `contact.rs`.

## The long runs

The first run of 100,000 seeds found one breach, seed 56640. The second, at 193e588, found none.

Two of the next 12,000, at f2c7d31, ran out of time to settle, and the limit was left as it is.

- 109910 runs at 383 of its link's 400 kbit/s, with 18 MB of shares for each message. It seems simply to have drawn more than 40 minutes' worth.
- 107938 runs at 150 of 400 kbit/s. A measured rate rises only when an ask is answered promptly, and a sender in the middle of a
  first wave did not ask. It now asks while a measured rate is in force, and the seed passes. Doubling the rate at each prompt answer,
  instead of adding a quarter, was tried with it and stalled the 256 kbit/s test.
