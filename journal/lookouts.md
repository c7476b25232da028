# Lookouts: a relay's doubt must not feed itself

**Problem.** [Two budgets](budget-for-trouble.md) left three jams behind a busy forwarder: one silent operator with delay beneath TCP, four operators that restart in turn, and six that stay out.

**Decision.** Only a round's three routine pings, the lookouts, raise a doubt by their silence. A doubt asks only witnesses whose word is lacking. [The guide](../docs/internals/relays.md#links) has the rule.
That cured the first jam on the seeds tried. The third now recovers, but too slowly. The second still jams, and [a patch](patches/closed-witnesses.patch) that is not applied takes it part of the way.

A throw-away build counted each ping and dial by the line that sent it. All runs were on a machine that others loaded, often three to six times over, and each figure is one run.

## Delay beneath TCP

**The script's wire can mislead.** It is a loop in Python. On a full machine it fell 35 to 200 ms behind, TCP resent 1,000 packets a second for nothing, and the forwarder's speed was set from that. Such a run cannot jam.
So we used a throw-away wire in C that logged every header, and took the speed from seconds 7 to 12 of the steady mail. The script in the repository has neither change. Distrust a run whose first row shows resends or a raised wait.

With 240 relays and 24 offices, the forwarder passes 10,700 packets a second, of which mail takes 8,000. Half of all packets are bare acknowledgements, so a ping costs about three.

| a second, seed 25 | calm | 3 to 6 s into the silence | 12 to 18 s, after the return |
| --- | --- | --- | --- |
| relays' pings of siblings | 65 | 444 | 250 to 280 |
| relays' pings of witnesses | 130 | 646 | 530 to 560 |
| offices' pings | 30 to 340 | 30 | 130 to 690 |

**The cause is the same as in the simulator.** Relays' pings alone take more than the 2,700 spare packets. One pong that was 2 s late had a relay ping its 19 siblings and 22 or more witnesses. If one in forty of *those* is late, it begins again.
The silent operator's own relays were among them, so one outage drew several such rounds from every relay. The relay's estimate of lateness hardly helps: it is a median, and a queue that drops makes a few pongs very late while most stay prompt.
We did not measure why delay beneath TCP makes this worse. Resends probably take longer there.

| seed | 25 | 26 | 27 | 28 | 29 | 30 | 31 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| longest wait before, s | **14.4**, and 3.5 | 5.5 | **13.0** | 4.4 | 4.0 | 8.2 | 4.7 |
| with lookouts | 2.1 | not run | 4.9 | 2.2 | 3.5 | 3.8 | 3.0 |

The bold runs were still jammed at the end, and no other was. These are development builds, and only seeds 29 to 31 ran in turn on the same cores. The script as it is, with its own wire, gave 1.6 s on seed 25.
Seventy offices, and longer delays, were not run. At 90% in the simulator one silent operator is as before: 3.0 to 6.1 s against 2.5 to 7.3, on four seeds.

**Safety.** No bound has moved. After a round of asking, each neighbour has either answered or casts no vote. So a cut in the middle of a round is like one just after it, and the next lookouts find it.
A witness is left out only for the 12 s in which its word counts as fresh. Three lookouts go in every round, in doubt too.

## Four operators restart, at 80%

**Cause.** Any witness that closes its link raises a doubt, so each restart has all 120 relays ask for 22 votes at once: 1,900 pings in the first second, where 1,000 packets are spare.
Then a second round asks again before the first is answered. By a rough count, four such doubts need 20 s of the spare capacity, and the lost links' handshakes 16 s more.

| longest wait, s | seed 4, which was tuned on | seeds 31 to 34 | median of the last 10 s there |
| --- | --- | --- | --- |
| before | 30 | not run | |
| lookouts | 30 | 24 to 30 | 2.0 to 2.7 |
| and a closed link raises a doubt only if it was a lookout's, or the rest make no quorum | 13.6 | not run | |
| and a relay that is still confirmed asks one witness for each vote (**the patch**) | 11.6 | 8.4 to 20.4 | 0.3 to 0.8 |
| and a silent witness has four siblings pinged, not all | 10.1 | 8.5 to 16.9 | 0.2 to 0.7 |
| Neither closed links nor silence raise any doubt (unsafe, to see the bound) | 8.5 | not run | |

So the patch ends the lasting jam, and misses 10 s. Even the bound is near that, so the handshakes must be spread out too.
With it, the simulator's tests of relays, anchors, the roster, jams, restarts and outages pass, and so do 100 explorer seeds. It came too late for the whole CI, and has no test of its own.
The row after it makes a cut through one's own operator slower to notice, which we did not want without a proof.

## Six operators stay out, at 50%

The relays that are left have no quorum, and pinged every witness every 4 s for good. Lookouts end that. On seeds 31 to 34, the longest wait fell from between 17.6 and 21.8 s to between 12.5 and 18.3 s, and the last median from up to 0.41 s to under 0.19.
With packets no limit the wait is 3.2 to 4.9 s. **We had blamed the relays' pings alone, and that was wrong.** Two more causes showed:

- **Cards.** Ten offices are blocked, but 29 cards were published. Probably offices that are slow to find an outage take it for a block of their own. Spreading the cards took up to 3,200 frames a second, from 9 to 15 s after the fault.
- **Offices find the dead links slowly.** In the first 2 s their pings and the relays' fill the queue. The estimate of delay rises, and links are still being given up at 8 s, though hardly a packet has been dropped since 3 s.

| tried on top of the patch, to see the bound | longest wait on seeds 5, 31 and 32, s |
| --- | --- |
| nothing | 17.9, 16.5, 15.1 |
| No office publishes a card. | 12.4, 11.3, 13.1 |
| A pong is allowed three times the estimate. | 15.9, 10.8, 12.0 |
| The budget never refuses rerouting. | 15.9, 17.5, 12.5 |
| No cards, and that | 14.1, 11.6, 10.9 |
| The estimate is always zero. | 30, jammed on all three |

None reaches 10 s alone. Passing cards on to 4 relays in place of 8 gave 15.4 s against 18.7 on seed 5, and two dials a round for a relay that the anchor confirms, with one witness for each vote, gave 15.7.
The next thing to try is to keep offices from publishing cards while relays are late.

```sh
workloads/jam.py --seed 27 --offices 24 --delay-ms 20
USED=80 FAULTS=4 SEEDS=31,32,33,34 cargo test --test sim sweep_of_loads -- --ignored --nocapture | grep used
USED=50 FAULTS=5 SEEDS=31,32,33,34 cargo test --test sim sweep_of_loads -- --ignored --nocapture | grep used
```
