# A roll call that did not drain

**Decision.** A hub leaves frames in their sockets while its spills catch up, and keeps its downlink's rate while a delay shrinks. An unanswered ask goes wide once, each resend doubles the wait
for the next, and nobody dials an operator whose links are late. [Late relays](late-relays.md) has the failure detector's part.

3,000 offices each send headquarters 200 KB within a second. With free processors the simulator gave a p99 of 1.77 times the floor. On 32 real machines `b10265c` left over 4,000 of 25,000 messages
unread after 45 s, where 0.3 read everything at 2.32. Headquarters' rate fell from 115 a second to about 5, links fell from 240 to 209, and a message cost 118 ms of CPU against 45.

## How we looked

Two earlier tries had changed one thing and run the whole case again. Shedding first windows at the relays (`2a5a148`) left 2,765 to 5,968 unread. The new links with the old credit (`07f035b`) read all, at 4.10 and 5.67.
What worked was counting: each kind of frame, drop, conviction and dial, every second, at the hub and at everybody else, with the hub's rates beside them. The counters were a throw-away patch.

We first gave the simulator [processors that nodes share](../docs/internals/simulator.md), dealt as the lab deals hosts. That puts each operator on one machine, so one slow machine is one late operator. These are the cases, with 600 offices and
a hub of 200 Mbit/s, or 300 and 100 with every time doubled:

| case | µs a frame: hub; offices; relays | `6225dd5`, 600 offices: unread, p99 of the call over the floor |
| --- | --- | --- |
| free | | 0, 1.83 |
| slow hub | 100 | 0, 4.40 |
| slow offices | 50; 60, 70, 90, 100 | 0, 2.16 |
| slow operators | 50; 50; ten of 150, 300, 330 | 72, 2.42 |
| all slow | 70; 60 to 100; 150 to 330 | 81, 4.53 |

That found three loops. The worst, a fourth, showed only on real processes, since a simulated spill takes no time.

## The four loops

| loop | what the counters showed | cure |
| --- | --- | --- |
| **The hub dropped what had crossed its link.** | Real: 221,000 of about 600,000 shares found no memory, and 220,000 came again. Each first share took a block of 64 KiB, so 3,000 senders overfilled memory with one share each, and were spilled share by share. Full job memory left no room for spills under way, which is how a slow disk set it off in `hub-part`: 260,000 repair frames every 3 s, for good. | Blocks double from one share. Kept shares are joined before they are written. A quarter of memory stays free beside the jobs. With an eighth left, the machine takes no input for up to 250 ms, and TCP pushes back. |
| **The hub's downlink rate collapsed.** | Declared at 200 Mbit/s, it fell to 2; real, from 1,000 to 125. After the shares come the crowd's asks, which are slow to read and have few bytes. Late pongs with few bytes passed for a link that had slowed, although the delay was falling from 5 s to 1. Pings also followed arriving frames, and by then only the late operator was delivering. | A delay that shrinks by a quarter starts the count of lateness again. The downlink's pings go to any live link. |
| **Pings and dials kept late operators late.** | 60,000 pings, 5,000 convictions and 2,000 dials every 3 s, with no mail at all. Calm is 1,000 pings. | [Late relays](late-relays.md). And a repair no longer has an operator dialled that has more silent or late links than live ones, which halved the dials. |
| **Control frames grew twelvefold.** | A late first contact asked on 2, 8, 8 and 8 lanes, drew a challenge as wide for each, and answered every challenge. Both ends then stayed wide for 30 s. | One wide ask reaches a peer that is there, so later ones take two random lanes. A wide ask that was itself late shows a queue, not jammers, and ends the wide spell. Challenges that crossed the first answer get none. |

## What each change gains

Simulated, 300 offices, one seed, so small differences mean little.

| change | case | before | after |
| --- | --- | --- | --- |
| No pings and a frozen rate, as a bound | all slow: unread; p99 of the call over the floor | 49; 4.86 | 0; 3.05 |
| Fewer asks and answers, on top of that bound | the same | 3.05 | 2.60 |
| | slow offices: median of all mail, ms | 1,198 | 488 |
| A shrinking delay keeps the rate | slow hub: p99 of all mail, s | 20.3 | 19.1 |
| | slow operators: the hub's lowest rate, Mbit/s | 5 | 100 |
| The downlink's pings go to any link | slow hub: p99 of all mail, s | 20.3 | 18.9 |
| All of the above, with slower resends | the same | 20.3 | 15.6 |
| Slower resends, their price | `silent-tenth`: p99 and p99.9, ms | 1,440, 3,555 | 1,444, 6,259 |
| | its longest wait, s: with no doubling; up to 10 s; as kept, up to 2 s and restarted by news of a lane | 4.5 | 15.9; 8.8 |

Real processes, seed 4201, all 3,600 nodes on one machine of 32 cores, built without link-time optimisation, one run each:

| | unread | p99 of the call, s | bytes a byte | CPU a message, ms |
| --- | --- | --- | --- | --- |
| before | 155 | 31.6 | 1.88 | 44 |
| with the last three loops cured | 0 | 17.9 | 1.80 | 36 |
| the same on 20 cores, seed 4202 | 1,539 | never | 1.99 | 46 |
| with all four cured, on a host that stole CPU | 0 | 20.6 | 1.66 | 41 |

In the last, 2,477 shares were dropped, not 221,000. That machine is full throughout the call, so its waits show the lab's processors.

## Result

On the 32 machines, built without link-time optimisation. **The collapse is gone, and the target of 1.8 is missed.** 0.3 had 2.32 on other machines of this kind, by dropping first windows, which in the simulator cost 2.9 bytes a byte.

| seed | read | p99 of the call, s | over the floor | bytes a byte | CPU a message, ms |
| --- | --- | --- | --- | --- | --- |
| 4131, just before `7a5dc9f`, with the counters | all 25,055 | 13.1 | 3.14 | 1.70 | 47 |
| 4132, `e6e3fb1` | all 25,187 | 13.1 | 3.15 | 1.75 | 50 |
| 4133, `e6e3fb1` | all 25,143 | 15.7 | 3.80 | 1.75 | 50 |

A run of seed 4134 was lost: we fetched its records before six hosts had written them.

In the first run the hub took in at most 100 MB/s, which is about what its machine's tunnel carries. The call's 830 MB and the other mail then need 10 s, or 2.4 times the floor. The rest was one relay machine that was
full: its operator was given up, and the reserve had to be granted. In the other two runs some relay machines had only 3 to 8% idle. An ideal sender on the declared links has 1.65.

## Tried, and not kept

| try | result |
| --- | --- |
| Convict no link at all | Pings stay calm, but late operators stay in every plan. Repairs then cost as many frames as first waves, and those machines never drain. A late operator must leave plans, quietly. |
| Climb back to a former rate by doubling | No change, once the rate no longer fell. |
| Take no pong for lost on an uplink that is nearly idle | The hub's uplink fell to 41 Mbit/s of 100, where it had fallen to 16, with no gain in waits. A link that loses a tenth of its packets fell under the 60% of use that its test demands. |
| A first repair sends only the reserve | No change in `silent-tenth` but a longer worst wait, 5.4 s for 4.5. |
| Send the reserve for closed lanes with no credit | With one slow operator, 2.45 times the floor for 2.47, and 1.7% more bytes, since the late shares arrive too. |

Our first guess was that 900 MB of first windows bury the hub's link. They do fill it, for 7 s, but a queue at the relays is the cheapest place for them: nothing is sent twice, and the link never idles. The price is the median, since
all 3,000 arrive interleaved and end together.

## A hub whose thread binds

Curing the drops did not cure `hub-part`: one run on a busy host read 23,580 of 36,483, at 2.07 bytes a byte. Nothing was dropped, and the rates held. But grants follow the link's rate, which is many times what the thread reads. Shares wait at the
relays, where pongs pass them, so the hub reckons with 0.2 s of delay and calls transfers stalled. The copies arrive as spares. Meanwhile it writes 11,000 control frames a second, most of them wide answers.

`overload-crowd` shows the same on 8 cores, with `--offices 1001 --once`. Each cell is one run of 24 s, and runs on like machines differ by a factor of 2.

| try | offered a second | unread | repair frames, thousands |
| --- | --- | --- | --- |
| none | 600 | 934, 2 | 0, 0 |
| The downlink's pings follow frames again | 600 | 7,360, 7,280 | 185, 65 |
| A share is late only after twice the lag of the seventh slowest link | 600 | 2, 6,246 | 25, 146 |
| none | 1,000 | 6,315, 11,435 | 119, 106 |
| A late office answers wide asks on two random lanes | 1,000 | 6,873, 2,187 | 118, 0 |
| Grants follow arrivals while a crowd queues under half the link's rate | 1,000 | 3,859, 8,266 | 0, 0 |
| both | 1,000 | 5,944, 7,539 | 0, 0 |

The slowest links were no later than the median, so our guess of unequal backlogs was wrong. Holding grants ends the resends. These runs are too noisy to show whether more is read.

Both are in `5a0ce5d`. On `hub-part` with all folders in memory, seeds 9201 to 9203 gave 1.72, 1.39 and 1.33 times the floor with it, and 30.2, 1.40 and 1.42 without. All was read each time, and the one bad run was
its machine's first, as other bad runs were. That shows no harm and no sure gain, and it has not met a roll call on real machines, so it was taken out. Try it first when a hub collapses again, with more runs.
