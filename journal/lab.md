# The lab: believing its numbers

The lab runs 3,600 processes and their clients on one machine, and its record is the evidence for every promise and
figure. It can mislead in three ways: by being the bottleneck, by excusing a real breach, or by losing its own record.
Figures are from a 32-core AMD EPYC machine that was also compiling.

## A load generator that is not the bottleneck

Load is open loop, and a pair's messages must be handed over in order. A request for each message would bound a pair by
the office's fsync: at the 3.5 ms to `accepted` that we saw, under 300 a second against a target of 2,100. Requests in
parallel would lose the order. So each office has a few queues, a pair always uses the same one, and a queue sends all
that has fallen due as one batch. Neither alternative was built, since the arithmetic rules them out. Bytes are made and
hashed 100 ms ahead, outside the measured wait.

The first full-scale run had a p50 of 1,750 ms to `accepted`, and the record could not say whether the offices or the
lab were late. Every run now reports how late the clients' own timers fired, and the most that a reader found unread.

| run | clients' CPU a message | their timers, p99 | most unread | the system's p99 |
| --- | --- | --- | --- | --- |
| one pair, 556 a second, no shaping | 0.56 ms | 3.5 ms late | 24 | 96 ms |
| one pair, 2,100 a second, no shaping | 0.45 ms | 5.8 ms late | 62 | 12,740 ms |
| 300 offices writing to headquarters | 0.95 ms | 5.1 ms late | 6 | 2,410 ms |
| 3,000 offices | 0.73 ms | not yet measured | not yet measured | 54,735 ms |

So the backlog at 2,100 a second (commit `ad0b8c5`) was the offices'. The lab asks after states only once the traffic is
over, because listing outboxes is work for the offices being measured.

## Excuses that are no wider than the design

A wiped or restored office may lose, repeat or share again, and nothing else may. The first rule for repeats allowed one
whenever the sender "may have forgotten" the message. A test that wipes the sender 10 s after it accepted showed that
this excused a repeat that no wipe could cause. Now the disk must be lost while the client was still trying, or, at the
recipient, between the two reads, and each loss excuses one repeat. Each rule has a test that spoils a good record and
expects exactly that promise to fail.

Promise 5 is the weakest to judge from taps. A receipt or a dead relay can end a first wave early, so "fewer than
`z + k + 6` shares seen" would accuse honest senders. The taps record `n` from the share's header instead, and fall back
on the count only for a record without it. That leaves a narrow first wave with a wide reserve unseen here; only the
ledger shows it.

The worst coalition is a maximum-coverage problem if relays see several shares. The check counts overlaps twice rather
than search: it is exact for one share a slot, which is all that a ledger allows, and otherwise errs toward a breach.
Sightings take 8 bytes each, and checking 19,976,880 rows (1.4 GB of CSV, synthetic) took 3.6 s.

## A record small enough to collect

The full-scale minute's `observed.csv` is 233 MB for 3,646,155 rows. Hosts write it sorted, in postcard under zstd. That
same record, dealt over hosts afterwards:

| hosts with relays | `--observe` | taps, all hosts |
| --- | --- | --- |
| 20 | 1 | 18.9 MB |
| 100 | 1 | 30.4 MB |
| 600 | 1 | 44.2 MB |
| 100 | 4 | 9.7 MB |

The clients' rows add 3.2 MB a minute, mostly digests. A message's id is stored once on each host that saw it, so fewer
relay hosts are cheaper.

Hosts do not talk to each other, so none has to accept anything from outside; the price is that a run across machines
always lasts its whole `--drain-s`.

## A wrong guess

To make the nodes' folders survive a power cut, set-up first ended with one `syncfs`. That flushes everybody's writes:
beside a compiler it took 6.3 s for about 40 folders, and ate a test's whole head start. The files were already synced
one by one, so it now syncs just the two folders above them, and that step took 0.1 to 0.3 s.
