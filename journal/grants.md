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

## An idle hub with 30,000 waiting

On real machines a crowded headquarters took in 350 messages a second with its thread 42% busy. The simulator had never shown that,
because its offices cost nothing. Given a fixed time for each frame (`sim --first-office-frame-us 12`, about half of what ten times
the load needs), it did: after the load had ended, headquarters sat idle with 6,000 waiting, and took in about 300 a second.

A trace showed why. A late office reads a sender's ask after the shares that it was for. The delivery that should have ended the sender's
place in line was already past. So it was granted room for nothing, and kept it for 8 s. The first fix in the table above had covered
only the other order of the two.

| change | why |
| --- | --- |
| A sender whose whole offer is delivered leaves the line (`fddcab8`). | The fault above. |
| Small requests take their turn at the large pool, in the same commit. | In a crowd they had only their own 4% of the memory. |
| Grants take idle memory, up to 2 s of the downlink (`e1338a6`, as are the rest). | The 1 MB roll call used half of the link. |
| Shares under way are evicted in haste only if the whole budget is exceeded. | Each new grant shrank their room, and evicted messages that were nearly done. |
| An office that finds 8 peers in a row late waits longer to ask again. | Each late answer cost up to three more asks on 8 lanes, and their answers. |
| A lone peer may have two thirds of a sending pool. | One pair at 2,100 a second waited for receipts with a third. |

Simulated, one run each, p99 in seconds. "Slow" is `mission.py --seed 9101 --load 10 --links 10 --seconds 15` with only headquarters' rows.
The rest are `variants.py` with 1,500 offices. The last column also has other work of the same day, such as spaced writes.

| workload | floor | `218e5c1` | `fddcab8` | `e1338a6` |
| --- | --- | --- | --- | --- |
| slow, 12 µs a frame | | 41.5 | 30.1 | 27.5 |
| slow, 30 µs a frame | | 113.6 | | 91.1 |
| `roll-call --seed 9103 --bytes 200000 --seconds 4 --load 0.1` | 1.58 | 5.61 | 5.57 | 4.74 |
| `roll-call --seed 9104 --bytes 1000000 --seconds 4 --load 0.1` | 11.1 | 41.4 | | 29.2 |
| `headquarters --seed 9105 --seconds 10 --load 3` | 1.75 | 2.93 | 2.61 | 2.60 |
| `stragglers --seed 9109 --seconds 10 --load 2` | 1.78 | 2.62 | | 2.63 |
| `bulletin --seed 9106 --bytes 262144 --seconds 4 --load 0.3` | 3.32 | 5.92 | | 5.93 |
| `bursts --seed 9107 --seconds 20` | 1.34 | 1.89 | | 1.89 |
| `thin-links --seed 9108 --seconds 30` | 6.19 | 8.27 | | 8.27 |
| `mission.py --seed 9110 --seconds 40` | 0.95 | 1.39 | | 1.39 |

At 12 µs the frames of an unhurried run would take 29 s, and the load lasts 15. The last message is now read 34 s after the first was due, where
it was 56. With no cost for frames p99 is 0.57 s. If each sync and job at headquarters takes up to 100 ms more it is 0.78 s, and with 400 ms 8.5 s.

Two guesses were wrong. A late office answered repeated asks on 2 lanes instead of 8, which was a tie (27.6 s with it, 27.5 without) and weaker against
jammers, so it was dropped. And the 200 KB roll call's evictions were put down first to lateness, then to new grants. Making grants give way took them only
from 316 to 289. They went to none with the rule for haste.

## What stands in the way

A sender learns that a recipient is crowded only after it has sent its allowance. At 30 µs a frame, with five times what it can carry, those shares are an eighth of
all that headquarters reads. They come at the start, and for about 20 s it then carries a third or less of what it could. The same waste is much of the gap in
the roll calls. Removing it would cost every first contact a round trip, or need relays to know of crowding.

Spooling shares to disk would free the 1 MB roll call from memory altogether, and was not built.
