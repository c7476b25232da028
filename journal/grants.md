# Grants and memory at a busy recipient

## The problem

Headquarters must take in mail from 3,000 slow senders at once without running out of memory, and must not bury a
satellite office when it writes back. The first full-scale run (`baseline`) showed the first design failing: after an
overload, headquarters drained at 16 to 95 messages a second on an idle machine, although its reader could do 400.

## The design

A sender may have 384 KiB out unasked. Beyond that it needs a grant, which is memory set aside for it. Granting message by
message was rejected unbuilt, since one pair at 2,100 a second would spend a talk on every message. A grant is a window in bytes.

The pools for small, large and oversize messages came from asking what one stolen office could do. With one pool it could sit on
all of it with a trickle. With three, and a third of each at most for one peer, it cannot.

## What was wrong

| fault | how it showed | fix |
| --- | --- | --- |
| A sender that finished on its allowance stayed in line, was granted later, and sat on the grant for 10 s. | The slow drain above. | A delivery that leaves nothing in flight ends the grant, and the place in line. |
| A sender asked for twice its backlog, however slow its link. | A few slow senders filled the pool. | It asks for what its link carries in a second. The recipient doubles that only while it has room. |
| Shares without a grant had a fixed fifth of the memory. | Evictions while most of the memory was free. | They borrow what is idle. |
| A grant was asked for once a message, on an estimate. | The first large message to a peer took 2 s, on loopback. | It is asked for again when the need changes. |
| Grants ignored the downlink. | Five senders queued minutes of shares at a 400 kbit/s office. | They add up to 6 s of it. |
| A stream of small messages was held to a third of the small pool. | One pair on a long, fast path fell behind. | It spills into the large pool. |

## Measured

Simulated, 1,500 offices, one run each. `variants.py headquarters --seed 34 --seconds 10 --load 3`, and `variants.py roll-call
--seconds 4 --load 0.1` with `--seed 33 --bytes 200000` and `--seed 32 --bytes 1000000`. Each cell is p99, and the bytes sent as repairs.

| | all writing to headquarters | roll call, 200 KB | roll call, 1 MB |
| --- | --- | --- | --- |
| the floor | 1.86 s | 1.65 s | 11.1 s |
| before (`778f2ed`) | 4.52 s, none | 7.95 s, 500 MB | 74.4 s, 564 MB |
| the first three fixes | 3.13 s, none | 4.52 s, 56 MB | 60.0 s, 459 MB |
| and grants get 54% of the memory instead of 40% (`1365891`) | 3.08 s, none | 4.65 s, 81 MB | 40.8 s, 472 MB |

The first column's p50 got worse, from 252 ms to 344 ms. The likely cause is that large messages now get their part of a downlink that is
nearly full.

## Collapse

At ten times the mission's load, on separate machines, headquarters delivered 55 messages a second: half of what it did at a tenth
of the load. It made 200,037 evictions for 3,157 deliveries, and did not recover. Eviction took from whoever held the most, which was
meant for a thief, and among honest senders means the message nearest to done. Its next share then began a new partial that could
never finish. "Resending is free" is true of exposure, and not of a full link.

Now a message is let in only with room to finish, and is otherwise turned away whole. A crowded recipient sets the allowance to zero, so
that grants bound all that is in flight. The 2 s after which a contended grant lapsed was also wrong: the queue that grants themselves
make can be longer, so it is 8 s.

Simulated, with `variants.py headquarters --seed 1 --offices 1000 --relays 240 --seconds 20 --load 3` and headquarters' downlink cut to
200 Mbit/s. The floor's p99 is 22.9 s.

| | read, of 11,093, within 120 s of the end | p99 |
| --- | --- | --- |
| before | 10,898 | infinite |
| turning away, and no allowance when crowded | 11,039 | 93 s |
| and a sender forgets the slow rate that it measured in the crowd (`2db2f46`) | 11,093 | 68 s |

It is not free. The 200 KB roll call above went from 4.65 s to 5.56 s at p99, because some messages that would have squeezed in now wait for a grant.

That ended the evictions on real machines (311, from 200,037), but not the collapse. The second cause was in stepping: under overload
pongs come late, links flip, and each flip stepped all 3,000 peers, which made the turn longer and the pongs later. Only peers that wait for
a plan are stepped now. [many-machines.md](many-machines.md) has those runs.

## What stands in the way

At 556 messages a second from all offices, headquarters' link thread is at 100% on the lab's machine. The profile is flat: 41% kernel, 25%
`malloc` and copies, and 7% in cache misses on the partial messages. Letting one peer have half a pool instead of a third was tried for the
one-pair target, and was a tie (p99 1,140 and 1,059 ms against 1,015 and 1,828), because both link threads were already full.

The 1 MB roll call is bound by memory. A sender on 5 Mbit/s holds 1.3 MB of headquarters' memory for two seconds, so 128 MB of grants
take in about 400 Mbit/s of the link's 1,000. A larger `memory_mb` helps in proportion. Spooling shares to disk would remove the bound,
and was not built.
