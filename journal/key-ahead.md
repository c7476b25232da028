# Key ahead

## The problem

The mission's p99 had not moved since `baseline`: about 1.47 times the floor. The slowest hundredth is large messages on thin uplinks, and a large
message costs 1.4 times its size, nearly all of it the `z` key shares. No tuning could remove that. But those shares are random, and can leave before
the message exists. A model gave 1.34 with stock for each office's parent and headquarters, and 1.18 with stock for every pair.

## The design

Stock is a table with a row for each of the `z` lanes of the narrowest plan, and a message spends columns. We chose the narrowest plan because every
wider one has at least as many key shares, so every message can spend all the rows. Stock cut to a wide plan would have suited only large messages.

The message is first split under a fresh key as usual. Then the key is corrected, by interpolation, so that its first shares begin with the stock.
That leaves one code path: the stored key is an ordinary key, and after a restart the same shares come out of it, with no stock at all. The
alternative, to store "columns 4,096 to 8,192 of stock" with the message, would have put stock on disk.

Shipping the polynomial's coefficients in place of its values looks the same and is not: it leaked in 1 of 300 coalitions.

The wide GF(2^16) code takes no stock, since its columns cannot be moved. The planner rarely picks it on a thin path.

## Who gets stock

Simulated mission, 150 offices, seed 7003, the second half of 15 minutes. One run of each, and they are deterministic. We tuned on this seed.

| design | p50 over the floor | p99 over the floor | bytes a byte |
| --- | --- | --- | --- |
| `8fc8050` | 1.958 | 1.462 | 1.665 |
| protocol 2, no stock | 2.11 | 1.464 | 1.671 |
| every pair, a tenth of what it lately sent | 1.938 | 1.394 | 1.719 |
| paths to 8 Mbit/s, after 3 transfers, a fifth | 2.059 | 1.384 | 1.687 |
| paths to 16 Mbit/s, after 3 transfers, a tenth | 2.003 | 1.371 | 1.696 |
| the same, a fifth | 1.988 | 1.345 | 1.712 |
| the same, a third | 1.992 | 1.341 | 1.724 |
| paths to 16 Mbit/s, after 6 transfers, a third | 2.001 | 1.345 | 1.705 |

The targets were 1.33 and 1.7, and no row meets both. We kept 16 Mbit/s, 6 transfers and a quarter, between the last rows.

Our first guess was a tenth for everyone. It spent most of its bytes where they bought nothing: hubs write to hundreds of offices over fast paths, where
key shares take a few milliseconds. And a tenth was too little where it mattered, because the message that sets p99 is far larger than the pair's usual
one. So the allowance went up and the set of pairs went down. What remains of the gap is large messages to an office that is seldom written to. Stock for those
costs more bytes than the target allows.

## What a review found

Someone who had not written it tried to break it, and found no leak. They did find four faults:

| fault | fix |
| --- | --- |
| Stock on relays known to be dead was spent. The ledger is final, so the rest of those shares had no lane, and the first wave was weak. | Only rows on open lanes are spent. |
| A recipient that kept restarting drew a new stock each time. | Wasted stock counts against the allowance. |
| A stolen sender could pad a manifest's bitmap of rows to 60 KB, which its memory account did not see. | The bitmap is bounded. |
| A replayed share used up held stock though its transfer was refused. | Stock is taken only once the transfer has room. |

## A hub's stock: memory or a scratch disk

A hub keeps the stock that it receives in 15% of its memory, which at headquarters is 38 MB for 3,000 senders. `3d1a2f0` keeps it in an unnamed sparse
file instead, up to 2 GiB.

| | memory (kept) | scratch disk |
| --- | --- | --- |
| 600 offices, real processes, seeds 9701 to 9703: p99 over the floor | 1.327, 1.332, 1.397 | 1.331, 1.324, 1.393 |
| bytes a byte | 1.695, 1.698, 1.697 | 1.698, 1.701, 1.699 |
| peak memory of headquarters, MB | 118, 125, 125 | 76, 77, 79 |
| 3,000 offices, simulated, seed 8008, with 30 times the room standing for the disk: p99 | 1.312 | 1.297 |
| bytes a byte | 1.698 | 1.702 |

We expected a large gain at full size, since headquarters can hold only a small part of what it would be sent. It is 1%: only a fifth of the mail goes there, and
the further stock takes bytes past their target. The disk would also have key shares on it, which would need encrypting, and its reads block the protocol's thread.
Memory is well within its budget, so it stays.

## Other rules for who gets stock

A byte of stock saves more waiting on a thinner path, so we expected much from favouring those. On the full mission, simulated, seed 8008:

| rule | p99 over the floor | bytes a byte |
| --- | --- | --- |
| 6 transfers, a quarter (kept) | 1.312 | 1.698 |
| one transfer for each 1.25 Mbit/s, a half | 1.304 | 1.703 |
| (rate / 2.5 Mbit/s)² transfers, a quarter | 1.308 | 1.695 |
| that, a half, and no more stock than the path sends in 350 ms | 1.307 | 1.694 |

That is under half a percent, for more constants fitted to one workload.
