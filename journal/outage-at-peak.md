# An operator fails while the network is busy

**Decision.** When an operator's relays crash, an office sends the reserve for what is in flight, and otherwise does nothing at once. It tells its peers at a random time, dials with one scout, and
takes the operator back one link every few seconds. A silent operator is convicted by seven of its links.

## The problem

Plans survive the loss of one operator, yet a crash raised the median of all mail by 1.5 s. The simulator shows none of it: there `outages` has a p99 of 1.07 times the calm run's, before and after all of this
(1,000 offices, seed 11: 1.072, and 1.081 partway through). The cost is processor time. The whole mission on one machine of 32 cores uses about 20 of them, so any work that 3,000 offices do in the same second fills it.

| event | what each office did | for 3,000 offices |
| --- | --- | --- |
| crash | Dialled 20 dead relays, pinged every operator, and sent its report to every peer of the last ten minutes. Its random spread was the least of 20 draws. | hundreds of thousands of frames |
| silence | 37 pings, and the same reports | 110,000 pings |
| return | 20 handshakes within a few seconds, at about 2 ms each | 120 s of processor time |

## Steps

Real processes, 3,000 offices on one machine of 32 cores, one run each, on a new seed for each row. "Peak" is the median of the worst 2 s, in ms, against about 185 when calm.

| version | silence | heal | crash | return | `outages`: p99 over calm | `operator-crash`: p99 over the floor, worst median of 10 s |
| --- | --- | --- | --- | --- | --- | --- |
| `0be0663`, 80 s | | | | | 5,801 of about 44,000 unread 30 s after the end | not run |
| Report at once only if own mail met silence; one scout; the reserve at once (80 s) | 500 | 576 | 785 | 857, for 10 s | 5.3 | 14.6, 555 ms |
| And: regain links one by one, convict by seven, list live links at most every 100 ms (120 s) | 461 | 361 | 885 | none | 1.79 | 1.49, 264 ms |

The calm run's p99 is 1.38 times the floor. In the last row, the crash itself peaked at 345 ms for 2 s in `operator-crash`; its worst 10 s lay 30 s later, and we did not find the cause.

The return was the largest cost, which we had not expected: we had blamed the reports. Its price now is that `links_up` takes a minute to recover, and that plans are a twelfth narrower meanwhile.

## What remains

In `outages` on one machine, 906 of the 1,058 messages that put the p99 over its bound fell due in the 6 s after the heal or the crash. Each of those events is tens of thousands of sockets waking at once, which no office can put off.
The crash cost more there, at 72 s, than in `operator-crash` at 20 s, twice, so something in it grows with time. A profile at 400 offices was flat. One suspect, a ping that happened to be out making a crash pass for silence,
is removed, and we did not measure that by itself. Where offices have their own processors the target is met: [performance](../docs/performance.md) has those runs.

## Options not built

| option | why not |
| --- | --- |
| Never send the report round | Without it, a silent operator or a silent tenth costs 9% more of the mean wait ([the table](liveness-mechanisms.md)). |
| Pace each office's reports | A field office has only tens of peers. The burst came from 3,000 offices doing a little each. |
| Convict an operator by four links | Four jammers could then shut an operator out. |
| Stand-ins after 30 to 40 s | Tried: with outages of 30 s they were made just as the operator came back. It is now 36 to 48 s, which saved 0.4% of the bytes. |
