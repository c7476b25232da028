# Finding a link's rates without settings

**Decision.** Pings behind shares measure the access link, in rounds of 13 relays, and a start's handshakes give the
first estimate. [docs/internals/links.md](../docs/internals/links.md#rates) has the design.

## The problem

An office that was not told its rates wrote to 240 sockets as fast as they took. Over real packets, at 256 kbit/s with
600 ms and 2% loss, it sent most shares again, and nothing urgent could pass the queue. [uplink.md](uplink.md) had
rejected measuring, because it seemed to need a frame from a relay for each frame sent.

## What to measure with

| option | verdict |
| --- | --- |
| The kernel's acknowledged bytes (`TCP_INFO`) | Rejected unbuilt. Behind a proxy or a satellite modem's accelerator they come from the near side of the thin link, and those are the offices that need them. The shaper and the simulator would have had to invent acknowledgements. It would have told a slow queue from a dead path, which pings cannot. |
| One-way delay, from the relay's clock in each pong | Rejected unbuilt. It would say which direction has the queue, but each link needs a clean first sample, and a thin link's first ping is never clean. |
| The rate that the recipient reports (the last release) | Slow to react, for one pair only, and it misfired twice. |
| **A ping behind a sample of the shares** | Kept. It rides in the share's record, and the same code runs on real sockets, the shaper and the simulator. |

The quickest pong of 7 would need half the round, but a modem that drops packets lets some through quickly however
full it is, and an early jammer would hide any queue. So a round is the median of 13.

A rate falls on *growing* delay only. Falling on standing delay would starve an office whose staff keep the link's
buffer full, or whose route has become longer.

## Results

Simulated: `mission.py --seed 21 --offices 600 --seconds 100`, `sim --seed 1`, one run each, on the office of protocol 1.

| | p99 ms, rates declared | p99 ms, unknown | frames an office, declared | unknown |
| --- | --- | --- | --- | --- |
| before | 1,765 | 1,930 (+9%) | 2,116 | 2,093 |
| first version | 1,765 | 1,796 (+2%) | 2,201 | 2,300 |

On protocol 2 with the fixes below, another mission workload of 24,884 messages gave 1,694 ms declared and 1,706 ms
unknown. Unknown rates cost 4% more frames and 0.5% more bytes. Waits on the mission were never the trouble: the old
design was within 10% already, because its links are not thin.

Real processes (`mission.py --seed 31 --offices 100 --seconds 60`, both at once on an overloaded machine, one run) gave
a p99 of 2,173 ms declared and 2,248 ms unknown, and 1.66 and 1.73 bytes a byte.

Over real packets (`real-links`, one run each, on a busy machine): ten 2 MB files at 256 kbit/s, 600 ms and 2% loss.
Time is over that of the bare 20 MB; sharing and headers alone make it about 1.4.

| thin side | build | time | bytes on the link a byte | shares resent |
| --- | --- | --- | --- | --- |
| sender, no rate declared | `8fc8050` | 2.90 | 2.80 | 187% |
| | measured | 1.48 | 1.42 | 0% |
| sender, declared | measured | 1.58 | 1.43 | 0% |
| sender, declared at 8 Mbit/s | measured | 1.60 | 1.43 | 0% |
| recipient, no rate declared | `8fc8050` | 9 of 10 by 3.0 | 2.64 | 320% |
| | no rate until a queue | 2.08 | 1.82 | 60% |
| | from the handshakes | 1.79 | 1.60 | 13% |
| recipient, declared | measured | 1.55 | 1.52 | 0% |

## What went wrong on the way

| guess | what happened | now |
| --- | --- | --- |
| A handshake ends at its first pong. | Those small packets queue behind all the hellos and arrive together: 400 kbit/s read as 7 Mbit/s. | It ends when TLS does. |
| Many slow handshakes at once mean a thin link. | With few operators, dials wait for round trips: a 2 Mbit/s satellite link read as 78 kbit/s, and mail waited 38 s. The simulator's explorer found it. | Handshakes that end in bunches give only a lower bound. A pong far earlier than the pacer expected doubles the rate. |
| A rate is enough, with no window. | At a rate 35 times too high, every link had a minute queued before the first round closed, and the office took itself for cut off. | Sending pauses while a whole round is overdue. |
| Delay after a pause means that the link stayed busy. | It counted 15 idle seconds as sending: 400 kbit/s read as 33. | Idle time ends a measurement, and one fall is at most to a quarter. |
| Ping every so many bytes. | The step kept landing on the same 6 of 60 relays, so rounds did not close, and 2 s queued. | The step is random. |
| Triple each rise. | A downlink's queue reached 520 ms. | Double it. |
| Report no downlink rate until it has had a queue. | At 256 kbit/s the first urgent note waited 49 s, and ten files were 60% resent. | A link with thin handshakes reports their rate at once: 1.5 s. If only its uplink is thin, its first large message comes slowly for some seconds. |

## What remains

- A downlink of a few Mbit/s with no declared rate has none until its first queue. Behind fifty files at 8 Mbit/s the
  first urgent notes took 3.6 and 8.7 s in two runs, and the median note 0.4 s. Guessing a rate from the handshakes would
  slow every office whose downlink is faster than its uplink.
- With both directions full, neither rate falls.
- No run had a router that queues each connection apart: the kernel used had no `fq_codel`.
