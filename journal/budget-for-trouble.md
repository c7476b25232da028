# One estimate and one budget

**The problem.** A network whose packets share a forwarder that is 80% used [stayed jammed](jam-in-the-simulator.md) after one operator's silence of 8 s, on 10 simulated seeds of 10. [The guide](../docs/internals/links.md#the-budget-for-trouble) has the design that came of this.
All runs here were on a machine that others loaded three to fifteen times over, and each figure for real processes is one run.

## There were four loops, not two

We counted each ping by the line that sent it.

| loop | how it showed | cure |
| --- | --- | --- |
| Repairs and wide asks | Known. | Receipts and answers get twice the estimate, and four times on an empty account. |
| Reports and pings of doubt | Known. | Both are paid for. A round of reports goes to the peers last heard first, and skips those that have it. |
| The search for jammers | Late shares raise doubts, and each trial is several echoes and a ping. | Paid for under strain. |
| **Relays' pings for votes** | With offices down to 100 pings a second, the wire still had 1,000. On real processes relays sent 2,400, and offices 300. One pong 2 s late had a relay ping all its siblings and witnesses. | [The relays' own estimate](relays-dials.md). |

**Neither side is enough alone.** With the offices' first budget and the old relays, real processes at 80% left mail unread, in both of two runs of one seed. With relays' doubt switched off, the same build's longest wait was 1.7 s.

## What each step gained

The longest wait in seconds, on six simulated seeds with a silent operator. Before, it was 12 to 26 at 80%, and 27 to 28 at 90%.

| step | 80% | 90% |
| --- | --- | --- |
| First estimate and budget, with prices that grow evenly | 3.3 to 10.8, and all recover | 12.7 to 25.8 |
| A smaller part for reports, or steeper prices | 2.9 to 10.6 | 8.6 to 25.8 |
| The search for jammers is paid for | 3.4 to 12.4 | 12.4 to 23.0 |
| Relays allow late pongs 8 s more (a throw-away patch) | | 10.8 to 20.0 |
| Relays never doubt (unsafe, to see the bound) | | 3.1 to 8.2 |
| The final estimate and prices, with the relays' real change, on other seeds | 1.1 to 3.1 | 4.7 to 11.2 |

## What failed

Each was tried on real processes at 90%, with half speed for 3 s, on one seed and with relays' doubt off. The simulator showed neither of the first two.

| design | outcome |
| --- | --- |
| The estimate is each relay's worst pong, kept for seconds and four times its lateness | It measured TCP's back-off: 6 s, for 35 s. Repairs came so late that mail stayed unread on an idle forwarder. |
| The last 35 answers, and pongs are allowed three times the estimate | 940 live links a second were given up before the estimate rose, and the run had a needless rescue. A full queue of 100 ms shows as 200 ms, whatever it drops. Pings for rates, at one for 2 to 16 KiB, rose to 1,500 a second. |
| The same, and the old worst-pong figure for giving links up, with fewer pings for rates | 15.6 s |
| Twelve times the estimate in its place | 13.1 s |
| That, with steeper prices, still fewer pings for rates and no reports under strain | 8.2 s. The final values are near these, but reports are only dear. |

Prices that grow evenly were too weak: an account that can search all links at once is, over 70 offices, 40 s of the forwarder's spare packets.

We also guessed that one account could pay for pings for rates. But a queue on an office's own link makes pongs late, that drains the account, and only those pings can end the queue. So they have a part of their own. That is reasoning, and was not run.

## Where it stands

| case | seeds | longest wait, s | median of the last 10 s |
| --- | --- | --- | --- |
| Simulated, 80%, the operator | 10 new | 1.1 to 3.1 | 0.14 to 0.19 |
| Simulated, 80%, half speed | 10 new | 5.1 to 6.8 | 0.15 to 0.19 |
| Simulated, 80%, both, and a fifth of the offices cut for 3 s | 10 new | 6.5 to 10.2 | 0.14 to 0.20 |
| Simulated, 90%, the operator | 6 new | 4.7 to 11.2 | 0.16 to 0.67 |
| Simulated, 90%, half speed | 6 new | 5.3 to 14.0 | 0.15 to 0.25 |
| Simulated, six operators go and a third of the offices are blocked from five, with packets no limit | 1 | 2.9 | 0.17 |
| **The same at 50%** | 1 | **22.5** | 0.59 |
| **Simulated, 80%, four operators restart in turn** | 1 | **30, jammed** | 4.5 |
| Real, 80%: the operator; half speed | 1 new each | 2.3; 6.1 | 0.14; 0.15 |
| Real, 90%: the same | 1 new each | 2.3; 9.2 | 0.20; 0.18 |
| Real, 80% again: the operator; half speed | 1 new each | 9.6; 7.6 | 0.29; 0.17 |
| Real, 65%, half speed | 1 new | 3.3 | 0.14 |
| Real, 80%, the operator, 24 offices | 1 new | 1.8 | 0.13 |
| **The same with 20 ms beneath TCP, and no delay above it** | the same | **unread, jammed** | 7.5 |

After those runs a doubt came to cost two frames, its ping and its pong. Ten further simulated seeds then gave 1.1 to 5.4 s and 5.0 to 6.8 s at 80%, and 2.6 to 9.0 s and 5.8 to 13.0 s at 90%. Real processes were not run again.

**Delay beneath TCP still jams,** and we do not know why. It grew only after the operator's return, with resends rising to the end. With 70 offices mail was far behind before the fault, probably because the script's wire was too slow, so that run shows nothing.

In both simulated rows that jam, 1,000 to 2,000 pings a second go on to the end. We take them for relays that lack votes, which no budget may hold, but did not count them by sender there.
[A later count](lookouts.md) found the causes of all three, and cured the one with delay beneath TCP.
The six operators' case was not run on the earlier build, so it is not known to be the one that stalled for 29 s.

```sh
workloads/jam.py --seed 21                  # also --fault dip, --used 0.9, --delay-ms 20
USED=80 FAULTS=1,2 cargo test --test sim sweep_of_loads -- --ignored --nocapture | grep used
```

## After the last fault

A peer's own lag now halves whenever an answer so late could have come and has not. Ten seconds after an interruption of 3 s, steady mail waits 1.00 to 1.03 times the control's, on ten seeds. It was 2.0.

The explorer's control is the same network after both offices restart. A fresh network would lack the jammers, mergers and lost relays that the faults leave behind. Of 600 seeds, two stayed slower. In 378 the sender still paced
at about 1 Mbit/s after 80 s, and notes took 174 ms for 21. Seed 583 (846 ms for 502) was not looked into. So single seeds are counted, and over one in 50 fail the run. Pings are held against the budget only during those notes, and not during the faults.

## What was not folded in

The allowance for absent peers and the pacers of control frames share out a thin uplink by bytes, and stay. So do the time that dials take, which is needed before any pong, and `pong_lag`, by which a hub sets its window of work.

## What an independent tester (a model) found

**One peer could empty the account.** Wide answers are never refused, and were always charged. So a stolen office that asked for one five times a second left nothing for the pings that find dead links.
These are the seconds until its victim, while receiving a third office's notes, had dropped two operators that were cut, on four simulated seeds:

| the victim's link | no thief | the thief, before the fix |
| --- | --- | --- |
| fast | 1.0 to 1.2 | 15 to over 20 |
| satellite | 3.3 to 4.1 | 5.8 to over 20 |
| 384 kbit/s | 2.4 to 4.7 | 5.4 to over 20 |

The notes themselves waited no longer, except on the thin link, which the thief's frames share. While relays are prompt, what a peer draws now comes only from the account's first third. Under strain it is charged in full as before,
so a thief can still empty the account of an office that is strained. After the fix only the fast link was run, and took under 2 s.

**The count of seeds that stay slow could not fail CI.** Only the command applied it, and CI gives that 4 and 12 seeds. The explorer's tests now apply it to each 150, where 6 fail.
Seeds are fixed, so it never fails by chance. At 2 slow seeds in 600, a change that only reshuffles them trips it about once in 70,000 times.

**Not found.** Six jammers that drop or hold frames did not slow the finding of dead operators on a fast link. Nor did six that hold them on a satellite link. On the thin link it took 2.3 to 5.8 s with them.
On real processes, with two operators of twelve paused, the longest stall was 3.1 and 2.8 s, and on 0.7 it was 2.9 and 2.6 s: two runs each of one seed, on a busy machine.
By reading only: the pings that confirm rules never ask the account, and refused reports and dials have timers. Jammers that delay only pongs were not run.

**Pings that one peer draws are still charged in full.** Another independent tester (a model) found this by reading, and ran nothing.
A thief that leaves a transfer stalled, and asks every 2 s, draws a sweep each time. On quiet links that costs up to 50 frames, while an account for 72 links earns 5.
A recipient that acknowledges one share has every quiet link pinged, which is the whole account. Those pings can find a dead operator themselves, so the delay may be shorter than above.
Sweeps have a pace of their own, and could ask the account only under strain.
