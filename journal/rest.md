# An idle office rests on beats

**Decision.** An office with no mail stops pinging. 31 of its relays take turns to send it two bytes, by a timetable that it gave them. [The manual](../docs/internals/links.md#at-rest) has the rules.

## The problem

With 60 links an idle office used 7.49 MB a day, and its budget counted 2.39. A ping, its pong and TCP's acknowledgement are about 235 bytes, every 2.6 s. Keeping the links' NAT mappings costs 104 bytes each
every 220 s, or 2.4 MB a day. The aim was 0.4 of the old figure, which leaves 0.6 MB for all else.

R24 sets the least that must be heard: 7 relays in every 60 s, and no silence of 12 s.

## Options

All but the last row are computed, not built.

| design | MB a day | against |
| --- | --- | --- |
| No pings, and confirm the rules when mail comes | 2.4 | The first message waits a round trip. |
| A ping every 7.8 s, the fewest that R24 allows | 3.8 | Misses the aim. Each is three packets. |
| Close most links | under 2 | The first message waits for handshakes. |
| Relays push whole pongs | 3.1 | Just misses it. |
| **Relays push two bytes, each where TCP would have probed** | 2.74 | Two more frames, and a timetable at each relay. |

A beat and its acknowledgement are 130 bytes, only 26 more than the probe that they replace. That is why 31 links beat seldom, and not 7 often, which would come to 3.5 MB.

`bench/link_bytes.py --idle-s 222` gave 7.49 for 0.5 and 2.74 with beats, of which the budget counted 2.74. That is one run each, of a debug build on a shared machine, before the changes under "What failed".
An earlier run read 7.65 and 8.98, while the budget counted 2.77. Its tap knew connections only by their local ports, and so probably counted links between relays too.

In the simulator, the first mail after a rest took 0.67 s when half the operators had just been cut off.

## Why a beat may vouch

A pong that nobody asked for proves nothing, since it may have waited out a cut. A beat was asked for, and an honest relay sends none early. So the office dates the nth beat by the nth place in its own timetable, less
half a second, whenever it comes. It ignores one that comes before that date, after its turn, or before the pong that follows the order. No limit of R24 changed. A relay with any news but a digest stays silent, and is pinged.

## What it costs

A dead operator is found within 84 s, where pings took 31. A change to the roster that no relay pushes is heard within 7 s, not 3. Ordering the beats costs about 9 KB, once. The office is still never silent for over 8 s, which R24 rules out.

## What failed

- At one ping for each missed beat, news that the anchor was away had not reached the status after two minutes. Two missed beats in a row now end the rest.
- Any frame to or from an office ended the rest at first, so each poll for held mail cost half a minute of pings. Now only shares do.
- After a pause, the network time caught up too slowly for a deadline to pass in three minutes. An office no longer rests while seven relays' clocks are a minute ahead of it.

## The budget

The month's count adds TCP/IP's headers, from the kernel's count of each socket's segments, and what was resent. An estimate from the lengths of reads and writes would miss acknowledgements and probes, which are most of an idle office's bytes.
Counted so, 240 idle links use about 290 MiB a month, so the default reserve for upkeep rose from 200 MiB to as much as 400.
