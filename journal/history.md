# What a settled message leaves behind

**Decision.** Settled messages are packed 128 to a block, since 0.3.0 [as compressed columns](#columns-in-place-of-the-range-coder), and nothing that the API shows is lost.
`history_mb` bounds the database, and the office reports it when that shortens retention.

## The problem

In the hour at mission load, headquarters' disk grew by 1.9 MB a minute, which is 250 GB over the 90 days of retention.
The key must stay for 24 hours, and the state, exposure and ledger for the stated time.

To see where the bytes went, headquarters sent 2,560 messages of the mission's sizes to 459 offices, on real processes with
shaping (`mission.py --seed 8106 --offices 500`, its own rows only). Its ledgers had 111 slots on average. "Before" is that
store's pages by `dbstat`. "After" is the same ledgers and sizes, used 40 times over for 102,400 messages to 3,000 random
recipients. No block has a ledger twice, and each block is coded alone.

| bytes a message | before | after |
| --- | --- | --- |
| ledger | 453 | |
| row, with its exposure | 149 | 134 for both |
| indexes by id, recipient and state | 62 | 14 |
| **once the key has expired** | **664** | **148** |
| idempotency key and its index | 117 | 71 |
| **for the first 24 hours** | **781** | **220** |

At headquarters' 40 messages a second that comes to 46 GB. Disk still does not level off within an hour: it cannot,
while every key is owed 24 hours.

## Coding a ledger

The first guess was that a ledger is nearly a bitmap over slots, and that one office's ledgers are much alike. Both were
mostly wrong. A share's number is its lane's place in the order of sending, which follows measured delays and then lots. That
order alone is 76 bytes for 111 lanes. These are ideal code lengths, worked out on 512 real ledgers of headquarters (seed 8103):

| model of the lanes | bytes, in blocks of 64 | of 128 | of 256 |
| --- | --- | --- | --- |
| any of 600 slots, alike | 128 | 128 | 128 |
| learned odds of each operator and slot | 121.3 | 120.5 | 120.0 |
| and no slot twice | 117.4 | 116.6 | 116.1 |
| and the operator given the one before | 116.3 | 115.4 | 114.8 |
| and that apart for the reserve | 115.6 | 114.6 | 113.9 |

The code uses the third, and draws operators from the exposure's counts, which it must store anyway. That also lets a
listing skip the lanes: a block's rows decode in 0.12 ms, and its lanes in 1.7 ms. Larger blocks gain under a byte, and would
hold up commits for longer and lose more to one flipped bit.

Renumbering the shares would save most of those 76 bytes, and would still pass the audit. It was not built, because the export
would then disagree with what the relays saw, and with an export taken before the message settled.

## Packing in the background

Rows settle into the old tables, and are packed from there. So the upgrade from format 1 adds tables and rewrites only the keys,
and needs no second copy of a store that may have 250 GB. The same code then packs the backlog.

People collect their mail at any hour, so a span's messages may settle over days. A block of its own for each latecomer would
pack badly, and a rewrite for each would cost 3.5 ms. So a span is packed when it is complete, or by an hourly sweep once half of what
was left has settled or a row has waited 12 hours. Expiry goes by the hour of each message's own settling, so that a latecomer
keeps no neighbour for longer.

Packing a hub's span holds up commits for 5 to 6 ms, about three times a second at 410 messages a second. For one pair it is 2.5 ms.

## The limit

An agency that has set 90 days expects 90 days, so the default of 64 GiB is above what the mission's headquarters needs. A full disk does
not shorten retention: it refuses new messages, which someone will notice, where a lost audit trail would go unseen.

The tests run the clock forward at 2,000 messages a day. They run for 20 days, and this is one run of 200:

| `store.db`, KB, on day | 1 | 3 | 5 | 11 | 21 | 51 | 191 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| three days' retention | 522 | 796 | 856 | 864 | 868 | 874 | 874 |
| 90 days, and a limit of 1 MiB | 522 | 796 | 1,047 | 1,353 | 1,356 | 1,356 | 1,357 |

The file exceeds the limit by what the test has in flight at once, 500 messages. The tests first allowed 2% of growth in a week, and one failed
once at 2.2%, with pages of 4 KB: wall-clock times get into the blocks, so pages fill differently from run to run. Ten days
must now add less than a fifth of what the third day does.

## What reading costs

On those 102,400 messages, one run: listing 100,000 takes 0.15 s, finding one by its id 0.16 ms, and reading 100,000 ledgers 1.4 s.

## Columns in place of the range coder

The sections above describe 0.2.0's coder: 540 lines of tuned odds, which every new field had to be taught. The rule set beforehand was to
take columns and zstd unless they needed over twice the disk. The range coder is at 0c1943b, and the columns came in b5c2cad.

| bytes | range coder | columns, zstd at level 1 |
| --- | --- | --- |
| the first 127 messages of the format 1 fixture, as one block | 5,690 | 6,990 |
| 128 messages to 3,000 offices, with 11,359 slots in their ledgers | under 14,559, its test's limit | 16,939 |
| a message with 80 shares, all tables counted, once its key has expired (`bytes_of_a_hubs_history`) | 127 | 157 |

Only the range coder's decoder stays, to upgrade released stores.
