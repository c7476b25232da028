# Two copies of each body

Version 0.3 stored every body at every member, twice: in a spool beside the log, and then in `bodies`. A send waited for four flushes in series, and six members carried less than three
([members-load.md](members-load.md)). This page is about the design that replaced it at `43bf8c2`. [docs/internals/copies.md](../docs/internals/copies.md) says how that works.

## What it gained

`bench/scripts/time_members.py`, three members on one quiet machine with 32 EPYC cores and one disk, messages of 100 KB on average, built without link-time optimisation. No relay runs,
so this is only storing: each message is accepted and then cancelled. Three runs of each, in turn.

| | `0be0663` | `8ab7ed1` |
| --- | --- | --- |
| 77 a second: p50 to `accepted`, ms | 5.5, 5.5, 5.2 | 4.7, 4.3, 5.0 |
| the same: p99 | 20.6, 17.4, 18.0 | 16.3, 11.5, 15.2 |
| 128 clients: messages a second | 1,884, 1,936, 2,063 | 4,333, 4,401, 3,730 |
| 1,024 clients: messages a second | 2,701, 2,718, 2,753 | 7,504, 7,712, 6,964 |
| the same: a member's peak memory, MB | 158, 162, 170 | 147, 148, 146 |
| a plain office, 64 clients: messages a second | 3,185, 3,594, 3,367 | 3,364, 3,648, 3,353 |
| the same: peak memory, MB | 40, 40, 39 | 43, 42, 41 |

That machine's flushes are quick, so halving their number shows little. On a busy machine with a slow disk, one run each gave a p50 of 20.6 ms before and 8.3 ms after. The later commit
has all the other work of that time too. Writing once and applying without a sync came in one step, and were not measured apart.

## Rows name an address, not a place

The first idea was to put holders and offsets into the rows of the outbox and inbox. Then repair, verifying and backups would each have had to know every kind of row, and a bulletin's
3,000 rows would all change when one copy moved. So a row keeps its `Extent`, whose offset on a member is an address in one table, the catalog. It costs an insert and a delete for each
blob, which a profile at 950 messages a second put at 7% of the store's thread. A plain office's rows and code are as they were.

Offsets could have stayed with each holder, and only the holders' names in the log. A holder would then have to sync an index before it answered, which is a third flush. It could not
keep its `bodies` when it takes a snapshot, either.

A message's position and date are fixed when it is accepted, after its blob has been sealed. Patching them in on each read would have changed the bytes of mail that 0.1 had keyed. So the
catalog keeps the envelope's routing fields as they were applied, and the blob only the secret ones. An envelope with none is read with no round trip.

## Stand-ins

`store::apply` is one function for plain offices, members and simulators, and takes commands with content in them. A member has none to give. Giving `Content` a second form would have
touched every place that makes one. So a body's stand-in is a slice of zeros of the right length, whose address says which blob it is. That is a trick, and it is kept in one file.

The member that holds the conversation hears of a new message without content, and loads it. The other way was for the applier to read and decrypt it. But every member applies every
entry, so that thread is the one that adding members does not relieve. It was at 19% of a core at 950 a second on a busy machine, and at 40% at about 5,000 with twelve members. The
thread that loads was at 1%.

## Refuse, or repair afterwards?

A holder can restart between its answer and the entry. It then no longer knows that those blocks are taken. Taking the entry with one copy and repairing it looked the same as a death just
after the entry, and needs no second try. But the holder may be back and the office whole when the client is told, and one lost disk would then lose confirmed mail. So the entry is refused.

The office's commands must apply in order. Our first rule for those behind a refused one was to write each again when its own refusal came. On paper that never ends: a new command
goes out behind a doomed one, and is refused in its turn. So all that are under way are written again at the first refusal.

## Members of 0.3

Each has its own offsets and salts, and they may have stopped at different entries. Choosing one member's database for all is the least code, and leaves one copy of everything until
repair has run. Adopting through the log has no such time: each keeps its own copy until an entry names two new ones. The same code serves a plain office that becomes a member. The
price is one rewrite of the live mail.

## Zeroing

A member's disk binds before its processors do. At first, zeros were 30 to 40% of what it wrote under load: space comes free twice a second in one lump, and was zeroed half a second later. In
a model of the allocator alone, with the mission's sizes, zeros as a part of content were:

| blobs a second at one member | lowest first, a round of 0.5 s | unzeroed first | a round of 1 s | both |
| --- | --- | --- | --- | --- |
| 100 | 16 to 37% | 14 to 30% | 9 to 13% | 7 to 12% |
| 700 | 8 to 16% | 5 to 12% | 3 to 5% | 0 to 2% |
| 2,000 | 4 to 9% | 2 to 7% | 2 to 3% | 0% |

The range is over the phase between syncs and rounds. We guessed that preferring unzeroed blocks (`e5dff60`) would do it, and on real processes 31% was left. The longer round (`764b94b`) is worth
more, and costs a second of erasing time. Punching holes was not tried: it overwrites nothing, and the next write then syncs as slowly as an append.

## The window, and who is late

The plan was 1 MiB under way to each holder, and another holder after 0.1 s. On separate machines under load, a round trip and a sync took 30 to 60 ms, and a commit up to 150 ms. So with three
members the window was below bandwidth times delay, and a holder that was merely busy could have its blobs written a third time, which makes it busier. Three members read 1,294 messages a second
with the plan, and 1,670 in a trial with 8 MiB and 0.4 s ([members-scale.md](members-scale.md)). Twelve did well with 1 MiB. So a holder's writers share 16 MiB, and it is late only if it answers nothing
for longer than it usually takes. That very setting has not been run on separate machines.

There six members read 3,229 a second with two copies, and 2,137 with three: two thirds, as the bytes predict.

## Overload: refusing at once collapses

The plan was to answer 503 before reading a body that would wait. But a client sends its body without waiting for the answer, and then sends it again, on the link that the members need for their
copies. `time_members.py flood`, three members, with all traffic through one loopback link of 1,200 Mbit/s (`tc tbf`), on a busy machine. A refused client tries again after 0.2 s.

| past the limit, a send | 64 clients, MB/s | 2,048 clients, MB/s | refused | peak memory, MB |
| --- | --- | --- | --- | --- |
| waits 1 s for memory and then goes to a spool; 503 while blobs wait 0.5 s for a window of 1 MiB (`854a8fe`) | 70 | 70 | 527 | 184 |
| gets 503 after 1 s, or while blobs wait 0.5 s (`8ab7ed1`, with the larger window) | 71 | **19** | 16,200 | 141 |
| waits unread for up to 15 s; 503 while blobs wait 5 s | | 73, 73 | 0 | 182, 183 |

The first had its spool in memory. On a real disk that takes time from the very bodies that it waits for, which is why we went to the second. The third is kept: an unread body costs nothing, and holds its
client back through TCP. Slow clients still go to the spool, since waiting behind them could last for ever.

## Repair

One run of `time_members.py repair --rate 300` at `8ab7ed1`, with 4 GB in the outbox: a member that held 2.0 GB came back empty, and `failures_to_spare` was 1 again after 72 s. That is 28 MB/s, all from
one member. The p99 to `accepted` was 11.7 ms before and 12.3 ms meanwhile.

At `5ab2ce8` a member that held 3.6 GB took 93 s, on a quiet virtual machine of 6 cores at 200 a second. The p99 went from 11.2 to 14.1 ms, or 1.26 times. With 3.0 GB at 300 a second,
beside another benchmark, it took 119 s and 1.29 times. Repair by then read from the disk and not the kernel's cache, which may be the difference.

The link's rate is not known, so the tenth is one of time: a step of 2 MiB, and nine times as long a rest. A step includes its commit, so repair gets somewhat less than a tenth.

## What the simulator found

| seed | what | cure |
| --- | --- | --- |
| 171 | A write that wanted two copies waited for ever after the office had shrunk to one member. | It starts again when the number changes. |
| 8909 | A disk that had just been copied back was verified from the kernel's memory, and counted before it was durable. | A holder syncs its file when it opens it. |
| 1114 | Going down to one member, just after the other had lost its disk unnoticed, lost mail. | None: that is two losses. The simulator no longer draws it. |

We expected "space reused too early" to lose mail. It does not, while the log keeps the entries that a replay needs. It breaks only the rule that one member's disk is consistent by itself, so the
simulator checks that rule directly.

## What the trial with one copy got right and wrong

[That trial](members.md#where-bodies-lie) found that reading through another member costs a round trip and several wake-ups for each message, and it was right: reads now go by part, at the member that has
the bytes, and the rest in batches. It was also right that fewer copies save little CPU at low rates: 10 ms a message for three members at 77 a second, before and after, most of it the log's. It was wrong to
judge by CPU on one machine. What binds a group is each member's disk and link, which one machine does not show.
