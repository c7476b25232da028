# How many links, and which

## The problem

Large messages on thin uplinks set p99, and their cost falls with the number of lanes. Small messages set p50, and wait for
their slowest lane. Each link costs a handshake at every start, and memory at both ends.

All figures are simulated (`splitmesh-lab sim --seed 1`) at `6760d65`, which holds the rival designs behind `TRY_*`
environment variables, on `mission.py --seed 21 --offices 600 --seconds 200`: 22,270 messages, with a floor of 79 ms at p50
and 1,153 ms at p99. Every message was read, with no breach. Each is one run, and the same seed replays it exactly.

## How many

| links an office | p50 ms | p99 ms | p99 / floor | uplink bytes | frames a message | connections at mission size |
| --- | --- | --- | --- | --- | --- | --- |
| 120 | 176 | 1,987 | 1.72 | 1.841 | 98 | 410,000 |
| **240** | 155 | 1,685 | 1.46 | 1.659 | 110 | 760,000 |
| 360 | 153 | 1,648 | 1.43 | 1.640 | 112 | 1,100,000 |
| 600 | 152 | 1,636 | 1.42 | 1.630 | 113 | 1,800,000 |

120 misses two targets. The guess for 600 was a gain of 7 to 8% at p99, from the arithmetic of a 1 MB message. It is 3%: headers
eat part of it, and past 256 shares the planner pays for a slower code. That is not worth 2.4 times the connections, so the
default stays 240. An office can ask for more.

## Which

"Second hops" is the relays' bytes sent over the offices' bytes sent, less one.

| rank within an operator | p50 ms | p99 ms | second hops | switch |
| --- | --- | --- | --- | --- |
| a hash of the office (the starting design) | 175 | 1,699 | 14.4% | `TRY_LINKS=1` |
| own site first, then a hash of the office | 157 | 1,696 | 11.5% | `TRY_LINKS=2` |
| **own site first, then a hash of the site** | 155 | 1,685 | 4.2% | |
| own site first, then one hash for all | 154 | 1,698 | 2.2% | `TRY_LINKS=3` |

Nearness buys the p50, and overlap buys the CPU. One hash for all saves 2% more of the relays' work, but links all 3,000 offices to
the same hundred or so relays while others idle. A hash for each site keeps most of the gain and spreads the load.

Ranking by measured delay was rejected unbuilt: a sender could no longer work out a stranger's links from the roster.

## Delay is measured by site

A link is pinged about every 10 minutes, and its first ping queues behind 239 handshakes. One link's figure is therefore
poor. The shortest trip over a site's links is better, and fits a link report in a few bytes.

The first version took the lower quartile of those first pings, and trusted it. On real processes p50 was 205 ms where the simulator,
which has no CPU to queue for, gave 183 on the same workload. Now each site is pinged again for two minutes after a start, and the
shortest trip counts. Across that change and others, p50 on `mission.py --seed 9201 --seconds 30` went from 203, 186 and 204 ms to 185, 185 and 184.
