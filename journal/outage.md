# The reserve, and noticing a silent operator

## The problem

When an operator goes silent, a twelfth of every message's lanes go with it, which is more than a first wave can spare.

The figures of the next two sections are simulated (`splitmesh-lab sim --seed 1`) at `6760d65`, which holds the rival designs behind `TRY_*`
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

That was not enough. On many machines an overloaded headquarters' links wavered between 560 and 599, because links were
late by turns: one pong overtook another, and convicted it. Since `b6590f7` the office adds twice the lateness of its 7th
latest link, which six jammers cannot raise. It also allows for its own lateness, and for frames that came after the ping.

These are real processes on 4 cores of a shared machine, far past what those can carry
(`variants.py headquarters --seed 612 --offices 100 --seconds 25 --load 40`, `--drain-s 10`). Headquarters' status was
read up to 4 times a second. "Before" is `22399e3`.

| commit | samples under 600 links | fewest links | read, of 18,597 |
| --- | --- | --- | --- |
| before | 48 of 148 | 454 | 6,354 |
| before, again | 15 of 147 | 402 | 7,734 |
| `b6590f7` | 4 of 134 | 595 | 6,232 |
| `6857dbb`, with other changes | 1 of 139 | 599 | 3,527 |

The links hold. We expected more to be read as well, and these runs do not show that: they show as many or fewer. Relays and
senders were as starved as the hub, and other work shared the cores. We did not find out why the last run read so few.

## Finding dead relays together

When a tenth of the relays fell silent, p99 stayed high for a minute. A stalled message had only its own lanes and their
operators probed, a recipient probed almost nothing, and an idle office pings each link once in 12 minutes. So each office
paid for several repairs.

| option | verdict |
| --- | --- |
| Ping faster | Not tried again: one ping a second takes most of an idle office's 1 kbit/s, and still needs 4 minutes for a round. |
| Believe a peer's report of dead relays | Rejected unbuilt. A stolen office could narrow everyone's plans. |
| Have relays announce their dead siblings | Rejected unbuilt. It needs a new frame, and says nothing when a whole operator goes. |
| **After a few losses ping every link, send the report round, and ping what a peer's report lacks** | Kept (`b6590f7`). Every verdict is still the office's own, and the wire is unchanged. Hubs notice first and know most offices. |
| **Send the reserve when a report shows dead lanes** | Kept (`f84f237`). The messages that an outage delayed most were first contacts from satellite links, whose first answer already held the news. |

Simulated, with `sim --seed 1 --tcp-backoff`. Each is one run. Waits are in ms, and "later" is against the same message
with no outage.

| workload | commit | p99 | later by over 1 s, 2 s | most later | uplink bytes |
| --- | --- | --- | --- | --- | --- |
| `silent-tenth --seed 602 --offices 600 --seconds 60`; 1,624 without the loss | before | 2,375 | 73, 20 | 3,360 | 1.727 |
| | `b6590f7` | 1,796 | 12, 3 | 2,609 | 1.736 |
| | `f84f237` | 1,784 | 9, 2 | 2,655 | 1.723 |
| the same with `--seed 704` | before | 2,087 | | | 1.718 |
| | `f84f237` | 1,580 | | | 1.745 |
| `silent-tenth --seed 704 --offices 200 --seconds 240` | before | 1,752 | | | 1.666 |
| | `f84f237` | 1,617 | | | 1.666 |
| `mission.py --outage --seed 602 --offices 600 --seconds 60`; 1,624 without | before | 1,838 | 17, 2 | 2,356 | 1.703 |
| | `b6590f7` | 1,740 | 7, 0 | 1,943 | 1.703 |
| | `f84f237` | 1,704 | 6, 0 | 1,328 | 1.703 |
| `mission.py --outage --seed 3000 --seconds 40`; 1,510 without | before | 1,864 | 64, 12 | 2,732 | 1.695 |
| | `b6590f7` | 1,773 | 33, 9 | 2,854 | 1.695 |
| | `f84f237` | 1,691 | 26, 1 | 2,386 | 1.696 |

Two short runs cost more bytes. Stand-in links are opened 40 s after a loss is noticed, which now falls inside a run of 60 s.
Over 240 s the bytes are equal. With the 60 relays still dead, an idle office then sent 234 bit/s, against 283 before.

On real processes (`silent-tenth --seed 611 --offices 600 --seconds 45`, 12 cores) the gain was smaller: p99 went from 2,152 to
2,029 ms at `6857dbb`, and p90 from 707 to 537. In the 10 s of the loss p99 was 2.7 s for both. In the next 10 s it was 2.8 and 2.0 s.

Two things remain. A message in flight when relays die still needs a repair, which takes 2 s on a satellite link. And a sender
knows only of the dead slots that it links to itself, so a first contact with another site can be planned on others.

## Losing 50 relays was cheap, and replacing them was not

`mass-loss` had a p99 of 3.7 times the floor on real processes, and we blamed the loss. The simulator, which has no CPU, showed
almost nothing. On real processes the waits came 20 s later, when the 50 successors joined: for each update, every node looked up
the key of every link again. That was over half of the profile. Since `2b3b01c` it looks only at the links that the update can affect.

`mass-loss --seed 9105 --offices 600 --seconds 45`, on 12 cores of a shared machine:

| commit | p99 ms | uplink bytes | CPU of all nodes, s |
| --- | --- | --- | --- |
| before | 12,841 | 1.869 | 393 |
| `b6590f7` | 16,554 | 1.996 | 467 |
| `6857dbb`, which also walks its links less often | 2,638 | 1.731 | 246 |

That is still 2.5 times the floor. The 1,200 nodes share those cores, and each checks two signatures for each new relay.
