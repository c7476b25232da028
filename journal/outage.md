# The reserve, and noticing a silent operator

## The problem

When an operator goes silent, a twelfth of every message's lanes go with it, which is more than a first wave can spare.

All figures are simulated (`splitmesh-lab sim --seed 1`) at `6760d65`, which holds the rival designs behind `TRY_*`
environment variables, on `mission.py --seed 21 --offices 600 --seconds 200`: 22,270 messages, with a floor of 79 ms at p50
and 1,153 ms at p99. Every message was read, with no breach. Each is one run, and the same seed replays it exactly.
With `--outage`, one operator is silent from 80 s to 160 s.

## The reserve

| reserve | p99 ms, no outage | uplink bytes | frames a message | p99 ms, outage | uplink bytes, outage |
| --- | --- | --- | --- | --- | --- |
| **on demand** | 1,685 | 1.659 | 110 | 1,766 | 1.691 |
| in the first wave (`TRY_RESERVE_FIRST=1`) | 1,709 | 1.805 | 120 | 1,751 | 1.840 |

Sending it always gains 1% during an outage, and costs 9% more bytes and 1% of p99 for ever. Each office pays for one repair, or
none if a ping found the silence first, and plans around the operator from then on. Most of the rise in p99 is the narrower
plans, not the repairs.

## Pings

| one ping every | p99 ms, outage | repairs, MB | idle bit/s up | switch |
| --- | --- | --- | --- | --- |
| 1 s | 1,770 | 4.8 | 704 | `TRY_PING_MS=1000` |
| **3 s** | 1,766 | 4.0 | 235 | |
| 10 s | 1,798 | 6.4 | 71 | `TRY_PING_MS=10000` |

The guess was that faster pings would buy p99. They do not, because a stalled message probes its own lanes at once. What sets
3 s is the rest of their job: the pong carries the roster's digest, so a revocation reaches every office within seconds with no
subscriptions, and each of 240 links sees traffic every 10 minutes.

## A late pong is not a dead relay

On a full access link every pong is late. Judging by a timeout alone would declare the fleet dead just when the office is busiest.
A relay is judged silent only once a ping sent *after* its own has been answered by another.
