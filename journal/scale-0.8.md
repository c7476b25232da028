# Twenty million an hour on 0.8

[0.6 stalled for 21 and 127 s](zone-outage-at-scale.md) at this load. Since then came [the budget for trouble](budget-for-trouble.md), [relays' dials](relays-dials.md), [lookouts](lookouts.md), [the one log](one-log.md) and [members' readers](members-read.md).
None has run on more than one machine, and [one machine is full at two to three times the mission](where-the-time-goes.md#at-two-to-four-times-the-load).

## The question for more machines

Does `measure.py zone-outage` now hold for its ten minutes, with default settings and every folder on disk: nothing unread, no breach, no stall over 10 s, and p99 within 1.5 times the floor in every minute?
If not, whose mail is late in each minute, and what was its machine doing?

The smallest cluster that answers it is 0.6's: 48 machines of 3 cores for relays, 56 of 4 for offices and six of 8 for members. The target allows no more, and 0.6 filled a third of them in its jam.

## The answer

**No. Every target was missed, and one promise was broken.** It is one run of 5324dbd4 with thin LTO, on seed 81001, by [0.6's method](zone-outage-at-scale.md#method). It took 100 core-hours.

| measure | target | 0.6 | now |
| --- | --- | --- | --- |
| breaches | 0 | 0; 0 | **one message** was read and reported failed: [the cause](bugs/settlements-out-of-order.md) |
| unread of 3,333,315 | 0 | 0; 0 | **50,753**, all for headquarters, and still queued |
| longest stall, s: before the cut | 10 | 11; 17 | **49** |
| after it | 10 | 21; 127 | **364** among those that were read |
| p99 over the floor in minutes 1 to 4 | 1.5 | 1.9 to 6.9 | **37, 29, 21, 16** |
| 5 and 6 | 1.5 | 2.8 to 148 | **226, 801**, and infinite from then on |
| p50 in minutes 1 to 4, ms | | about 170 between other offices | 1,368; 1,265; 577; 702 |
| p50 to `accepted` at headquarters, ms | 45 | 101; 110 | 211 |
| a member's peak memory, MB | 512 | 362; 439 | 407 to 518 |

### The machines were full before any fault

So the run does not show whether 0.8 is slower than 0.6, nor anything about first contacts. It shows what 0.8 does in overload. The median machine waited for its host for 12% of the time among offices, and 17% among relays, where 0.6's waited 4 to 10%.
Eight lost over 30%, and one member's lost 40 to 53% throughout. We took the machines as they came.

| cores, from 60 to 240 s | relays' 144 | offices' 224 |
| --- | --- | --- |
| the nodes | 34 | 89 |
| the tunnels between machines | 56 | 59 |
| the kernel's workers, for packets and disks | 8 | 14 |
| the lab's clients, and the sampler | | 8 |
| taken by the host | 27 | 31 |
| idle | 25 | 29 |

Threads' own clocks include some of the host's part, so the columns add up to a little more. **The nodes used a third of the 368 cores, and the tunnels as much.** A relay's machine passed 25,600 packets a second each way, which is 220 a message. About half are bare acknowledgements.
Its tunnel's main thread ran for 50 to 75% of the time, and waited for a core or the host for most of the rest. From one office's machine, TCP's median round trip was 100 to 580 ms to 18 of the 48, and 10 to 60 ms to 23.

In the third minute 58% of all mail was over the limit of 510 ms, and of every kind: 0.5 points were first contacts by satellite, 20 headquarters' mail, and 25 ordinary mail between offices that had met.
Stalls of over 10 s between other offices were 0.6% of their mail. Over half were to three country offices, on machines with 2 to 5% idle time, where `accepted` alone took up to a second.

### After the cut

A new leader served after 0.95 s, and the empty member 5.5 s after its return. The other dark member took 30 s to catch up, of which 25 went on one step that we did not trace.

- **No jam of control frames.** Offices' control bytes rose from 16 MB/s to 22, and relays' packets not at all. The median between other offices went from 0.4 s to between 0.6 and 2 s, as it had also done before the cut. 0.6's burst is gone.
- **Headquarters read 84 MB/s of the 109 offered, and later 52 to 76.** The member with half its processors was one of three voters left, and commits took 0.2 to 1 s. We think that the window of work then binds, since it allows for half a second. [The simulator has since shown a collapse of that kind](slow-commits.md).
  Senders in line were served unevenly: single country offices had 1,500 messages queued, while field offices waited 6 s.
- **Headquarters' own mail stalled for up to 227 s.** One member with a third of its processors idle sent 30, 19, 15, 11, 6 and 4 MB/s within 40 s, and took two minutes to recover. The next section is about that.

## Late relays pass for losses

**Decision.** While an uplink with a declared rate of over 50 Mbit/s is under a quarter of its usual rate and pongs are being overtaken, a link whose last pong was overtaken is pinged only if no other has a frame within 240 ms of sending.

The run recorded no rates, so the cause is inferred from the simulator. `late_relays.rs` gives 47 machines of relays the round trips above, four times over, and lets each swing. A hub of 1,000 Mbit/s sends 50.
A round whose pongs come out of turn counts as a loss, and takes 37% off the rate. That was meant to stop at a quarter, but each prompt round starts the count again, and three falls lower what is proven. With half the rounds late at any rate, **the rate walks down to under 1 Mbit/s.**
That also fits [the senders that crawled in 0.6](zone-outage-at-scale.md#a-machine-with-half-its-processors). At twice the round trips the rate never fell.

A real loss strikes any link, so choosing links hides none. No relay is twice in a round, so six jammers still cannot move its median past the honest values.

| tried | result, in the simulator |
| --- | --- |
| Avoid links that were overtaken twice running, for 30 ms of sending | It held on four seeds of five. On seed 12 the rate fell within a second, before any link had been asked twice. |
| Losses never lower what is proven | By itself it held in one case of two. It added nothing to the chosen rule. |
| Avoid links that were overtaken once, at any rate | It held, but those links would seldom be asked again, and the measured loss would creep up. That is reasoning. |
| The same, only under half the usual rate | It held on every seed. But `a_rate_is_back_ten_seconds_after_its_link_was_slow_with_or_without_mail` failed, at 1.68 for 1.2. A true queue had marked most links, and the rounds that raise the rate again probably waited on each. |
| And only after a round that was out of turn | That test failed alike. |
| And only for 6 s after such a round | It passed, but the rate fell again in each gap: p90 was 10 and 18 s on two seeds of seven. |
| In place of those two, only within 5 s of an overtaken pong | It held on ten seeds, and failed two tests of the rates' model. Early jammers mark every link, and a line was 91% busy for 93. A thin line that loses a tenth of its packets was 59% busy for 60. |
| That, under a quarter in place of half | The first of those passed, and the second fell to 56%. |
| **And only on fast links** | Below. Thinner ones can still walk down. |

| seed | 12 | 21 | 22 | 23 | 24 | 25 | 26 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before: the lowest rate, Mbit/s | 0.5 | 8.9 | 1.7 | 14 | 11 | 3.0 | 1.8 |
| p90, s | **29** | 4.0 | **20** | 4.1 | 3.9 | 6.9 | **11** |
| the longest | **34** | 7.2 | **25** | 7.4 | 6.3 | 13 | **19** |
| after: p90 | 3.8 | 4.7 | 2.4 | 4.3 | 4.0 | 4.4 | 3.7 |
| the longest | 8.7 | 7.5 | 4.5 | 6.9 | 7.6 | 8.0 | 6.5 |

Bold runs ended with mail unread, which counts as far as it had waited. The later build also has trains that span channels. All these seeds served to choose the rule. Three new ones gave a p90 of 3.7, 4.3 and 3.9 s, and a longest wait of 9.0, 6.8 and 7.3.
Earlier forms left single pairs stalled for 16 s on some seeds, which was not traced. Some runs have rescues, with the rule and without.

**That form slows the return after a true queue.** It passed the test above on its one seed by chance. On 60285b49, five seeds gave up to 1.28 and 1.98 times the control's wait, against 1.04 without the rule.
A trial also asked that the last late round was out of turn and had a pong within 120 ms, which no true queue allows. That gave at most 1.04 on eleven seeds. Among late relays its p90 was under 5 s on nine seeds of ten, and 13 s on one.

The rule was not run among late relays on real processes. It sends more into relays that are late, which in a true overload of theirs the collapse had spared them.

### Only where the rate is declared

Once merged, the rule failed `a_rate_is_back…` after all, at 1.28 for 1.2. That was no unlucky draw. These are the worst ratios for an uplink that had truly been slow.

| | no declared rate | declared |
| --- | --- | --- |
| no rule, five seeds | 1.04 | 1.00 |
| the rule, the same seeds | **1.98** | 1.00 |
| the rule for 1 s or 2.5 s after an overtaken pong, four seeds | **1.75; 1.94** | 1.00 |
| only after a late round whose first pong was prompt, eleven seeds | 1.04. Among late relays, p90 was 13 s on one seed of ten. | |
| **only with a declared rate,** ten seeds | 1.04 | 1.00 |

A declared rate is the one reason to doubt a deep fall, and it leaves the figures above as they are. Links with none can still walk down. The second run had the rule for all links, and declared every rate.
With or without the rule, a *downlink* with no declared rate stays twice as slow on two seeds of those ten, which is not traced.

### Wrong guesses

- **That late relays close the window of work.** A build allowed for them there, and judged the office's own lag by its promptest pongs. It changed nothing: the window was never half full, at up to six times the round trips.
- **That the message failed because its shard had moved.** Strained members did pass shards on all the time, but no order of those moves gives that outcome.
- **That loads from a slow holder stopped headquarters' mail.** They read one message at a time, but three of four bodies were at hand. This was not ruled out.

## What would reach the target

1. **Fewer packets a message.** Machines like these are full at 100 shares. Short shares halve them. [Free bytes would save three in ten](cold-code.md#pricing-the-width-again).
2. **A window of work that allows for slow commits,** if a simulated member with a late log bears the guess out.
3. **Relays on more machines with fewer cores,** since each machine's tunnel has one main thread. That is the test's layout, and no gain of the product's.

```sh
workloads/sample_host.py /srv/lab --start-at UNIX_S --seconds 615 > samples.jsonl     # on every host, beside the lab
SEEDS=21,22,23 cargo test -p splitmesh-lab --test sim sweep_of_late_relays -- --ignored --nocapture
```

## A second question for more machines

On machines that have room, and with the two fixes, do the calm minutes and the outage hold? What is left of headquarters' low intake, and of its crawl?
The first run cannot say, since its machines were full. This one has 96 of 2 cores for relays, which halves each tunnel's packets, 80 of 4 for offices, and six of 8. That is 512 cores for relays and offices, so it cannot meet the target of 368.

**All was read, with no breach, and the waits still missed both targets.** It is one run of 60285b49 with thin LTO, on seed 82002, and took 147 core-hours. Both the code and the machines differ from the first run's, so it does not show what either gained.
We started 14 machines more, and left out those whose hosts took most in a test of 7 s. That helped little, since the hosts' load moved about.

| measure | target | first run | second |
| --- | --- | --- | --- |
| cores for relays and offices | 368 | 368 | **512** |
| unread; breaches | 0; 0 | 50,753; 1 | 0 of 3,334,422; 0 |
| longest stall, s: before the cut; in the 10 s after it; later | 10 | 49; 127; 364 | **13; 15; 28** |
| messages that stalled for over 10 s | 0 | 322,913 | **12,397** |
| p50, ms | | 1,042 | 225 |
| p50 to `accepted` at headquarters, ms: all; before the cut | 45 | 211; 150 | **104; 88** |
| a member's peak memory, MB | 512 | 518 | 434 |
| % idle, and taken by the host: relays' machines | | 17, 19 | 26, 16 |
| offices' | | 13, 14 | 41, 11 |

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **p99 over the floor** | 3.35 | 2.69 | 4.51 | 3.68 | 10.2 | 45.3 | 5.47 | 11.6 | 2.19 | 5.22 |
| the same for the mail that no busy host touched | 1.70 | 1.58 | 1.53 | 1.54 | 1.93 | 10.6 | 1.90 | 1.81 | 1.65 | 1.55 |
| % of that mail over the limit: first contacts by satellite | 0.51 | 0.37 | 0.34 | 0.28 | 0.26 | 0.28 | 0.28 | 0.27 | 0.26 | 0.26 |
| other mail by satellite | 0.52 | 0.55 | 0.47 | 0.53 | 0.67 | 0.58 | 0.64 | 0.63 | 0.75 | 0.58 |
| headquarters' other mail | 0.21 | 0.09 | 0.05 | 0.04 | 1.74 | 9.31 | 1.53 | 1.32 | 0.26 | 0.11 |

The second row only explains the first, and is no result. It leaves out the 39% of all mail for which the host took over 30% of either end's machine, or of any member's for headquarters' mail, within 5 s or so. We chose that rule after the run.

- **Before the cut, busy hosts made the long stalls.** All 116 of over 10 s, and 99.9% of those over 2 s, are in that 39%. The rest stalled for 3.1 s at most. But no minute meets 1.5 even without them.
- **What is left in calm is the satellite.** Its floor is 330 to 380 ms, the limit is 528, and mail between other offices takes 135 ms over its floor. A third of first contacts there still wait over 500 ms beyond theirs.
- **One slow survivor holds headquarters up.** With a zone dark, all three voters are needed. From 305 to 335 s the host took 24 to 57% of one, and it dropped out of the view for 1.6 s. Intake fell from 109 MB/s to 57, the median to `accepted` rose to 500 ms,
  and the longest was 19 s. That made the stall of 28 s. The backlog went in 30 s, at up to 165 MB/s. Most smaller rises in the dark also go with a survivor's host, as did that at the cut. So the first run's low intake is this, made lasting. Whether the window of work adds to it is still not known.
- **No lasting crawl.** Headquarters' own mail stalled for 22 s at most, against 227. But repairs were rare here, so relays were seldom late, and the new rule for rates was probably hardly put to work. No metric gives an office's rates or its window, so neither was recorded.
- **The member that returned with its disk took 23 s to serve,** against 3 s for the empty one. It took 30 s in the first run. That is not traced.

## A third question for more machines

On the second run's layout, do the changes to [the window of work](slow-commits.md) and to [that on the log](stalled-members.md) keep headquarters' intake up while a survivor is slow? If it still falls, which of its rates and windows binds? Metrics now give them.
And as the load rises towards 50 million an hour, what gives way first?

One machine holds neither load. The cluster is the second run's, so that only the code and the seed differ, and 368 cores were full in the first.

### The third answer

**No. It was worse than the second, and showed a bug.** It is one run of eddecf20 with thin LTO, on seed 84003, and took 142 core-hours. We took the machines as they came, and did not run it again on better ones.
One member's lost 35 to 63% of its processors to its host throughout, and that member was one of the last three voters. So more than the code differs from the second run, and it shows neither a gain nor a loss from the changes.

| measure | target | second run | third |
| --- | --- | --- | --- |
| cores for relays and offices | 368 | **512** | **512** |
| breaches | 0 | 0 | 0 |
| unread of 3.3 million, 20 s after the last was due | 0 | 0 | **121,174**, all to or from headquarters. None had failed. |
| longest stall, s: before the cut; after it | 10 | **13; 28** | **98; 268** among those that were read |
| the same after the cut, between other offices | 10 | | **20** |
| p99 over the floor in minutes 1 to 4 | 1.5 | **3.4, 2.7, 4.5, 3.7** | **55, 32, 8.3, 5.7** |
| in minutes 5 to 7 | 1.5 | **10, 45, 5.5** | **391, 512, 533**, and infinite from then on |
| p50, ms | | 225 | 324 |
| p50 to `accepted` at headquarters, ms: all; before the cut | 45 | **104; 88** | **258; 181** |
| a member's peak memory, MB | 512 | 434 | **533** |
| % idle, and taken by the host: relays' machines | | 26, 16 | 16, 24 |
| offices' | | 41, 11 | 29, 13 |

The stalls before the cut were not traced. Four fifths of those over 10 s were mail to headquarters. Over half of those between other offices left one machine, which was 8% idle.

#### In the dark, the window of work binds

Headquarters read 78 MB/s of the 110 offered. These are the four members from 260 to 440 s, each of which would be offered 284 messages a second with even shards.

| | the slow one | the other three |
| --- | --- | --- |
| read a second | 117 | 234 to 252 |
| a client's commit, s | 0.81 | 0.23 to 0.29 |
| % of samples in which the window of work was full | 90 | 92 to 94 |
| % in which commands waited for the window on the log | 19 | 21 to 38 |
| that window's mean, KB. Its floor is 16. | 67 | 26 to 48 |
| the downlink's rate | as declared | as declared |

So members with processors to spare were held by the least width of 64 MiB, which is half their memory for receiving. **[We had expected that only at commits of a second](slow-commits.md#the-roofline).**
But work is held from its grant, and the shares then cross busy relays. At about 400 KB a message it stayed for 0.85 s, of which the commit was a third. More `memory_mb` alone would not help, since `least_work` is 64 MiB too.

The slow member had passed on nearly all its shards before the cut. The cut spread them evenly again, and it left the view five times in the dark.

#### One member ends with nearly all shards

**From 545 s, five members each read about 15 messages a second, which is one shard's mail. The leader read 400, with its state machine 95% busy.** All six served, and the intake fell from 152 MB/s to about 50. That is why the backlog never drained.
No metric gives the shards, so their count is inferred from those rates.

A member is strained when its commands take 150 ms longer than lately, and then passes a shard a second to one that is not. After the return the others' commits were slower than the leader's, so we think that all passed theirs to it.
A full state machine makes no commit slow, since the window of work keeps the queue at the senders. So the leader had no reason to pass any back, and only a change of view or of owners spreads them again. It breaks R22. The rule is older than this version.

6b659f36 lets no member take more than one and a half times its even part. In its unit test the only calm member of six ends with 16 shards, against 59.
[The fourth run](#the-fourth-answer) has it. It only bounds the harm: a full window of work should count as strain too.

#### A declared uplink still walks down

That leader's uplink fell from its declared 208 MB/s to 5 within 20 s, at 450 s, and stayed under 10 to the end. A quarter of headquarters' unread mail was outgoing. The other five kept their rates.
Its state machine grew busier at the same time, and we do not know which came first. In the rising load below, four members of six fell to 15 MB/s or less, two with a state machine that was then idle for a third to a half of the time.
So [the rule for late relays](#late-relays-pass-for-losses) does not hold on real machines.

#### The member that returns with its disk

It replays the log. It was 73,000 entries behind, and that fell evenly by 4,000 a second, with its store's thread busy. It served after 19 s, and the empty member after 4 s.
There is no fixed delay: on one machine, after a minute in which 4,200 messages passed, it served in 0.8 s, before the empty one.

Nothing was changed. A snapshot carries a day of history, so it won here only because the store was eight minutes old.

#### Bare acknowledgements

Nothing new was tried. A field office's link carries under one frame a second each way, and TCP holds an acknowledgement for 40 to 200 ms, so few could be merged. [`TCP_QUICKACK` gained nothing](cpu.md#what-was-tried) before.

### Towards 50 million an hour

**Headquarters gives way first, at about 24 million an hour, and the relays' machines fill at the same time.** It is one run of the same build on the same cluster, with the slow member's machine replaced, and took 68 core-hours.
The load rose evenly from nothing for 240 s, with no outage, on seed 85004. There was no breach. Of 1,664,316 messages, 75,807 were unread at the end, all to or from headquarters.

| offered, million an hour, over 20 s | 6 | 10 | 15 | 19 | 23 | 27 | 31 | 35 | 40 | 48 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| read | 6 | 10 | 14 | 19 | 22 | 26 | 29 | 31 | 34 | 35 |
| p99 over the floor | 1.7 | 2.2 | 2.7 | 4.1 | 6.8 | 15 | 208 | unread | | |
| the longest stall, s | 1.3 | 1.7 | 2.1 | 3.9 | 6.5 | 114 | unread | | | |
| into headquarters, MB/s: offered | 35 | 56 | 79 | 99 | 122 | 146 | 168 | 191 | 213 | 261 |
| read | 34 | 56 | 77 | 99 | 117 | 133 | 133 | 126 | 107 | 105 |
| p50 between other offices, ms | 163 | 177 | 202 | 245 | 306 | 523 | 721 | 1,557 | 2,218 | 4,229 |
| % of relays' machines with under 10% idle | 0 | 2 | 8 | 23 | 38 | 68 | 76 | 80 | 87 | 91 |

- **At headquarters it is the window of work again,** with uneven shards. Three members had full windows and read 230 to 360 a second each, while three read 50 to 200 with room to spare. Commits took 0.11 to 0.24 s, and the machines were a third idle.
  In deep overload it read 79% of its best, where R22 asks for 90.
- **Between other offices it is the machines.** Their hosts took up to 30% of the relays' processors. All that mail was read, with stalls of up to 77 s.
- No load met 1.5 times the floor. In a run this short, much of the mail is a pair's first.

```sh
workloads/variants.py ramp W --seed 85004 --load 25 --links 25 --members 6 --zones 3 --zone-delay-ms 10 --seconds 240
```

## A fourth question for more machines

With the cap on shards, does headquarters' backlog drain once the zone is back? And what are the figures of the final code?
The pile-up needs six members that are near their limit, behind busy relays, and one machine does not hold that load. The cluster is the third run's, so that the two can be compared, and 368 cores were full in the first.

Before the load starts, we test each member's machine for some seconds with all its cores busy, and replace it if its host takes over a fifth. Once the load has begun, the run counts. The seed is 86005.

### The fourth answer

**Shards no longer piled up and all mail was read, but the backlog did not drain while the load lasted.** The targets for the wait were missed again. It is one run of 6b659f36 with thin LTO, and took 141 core-hours.

We replaced no machine: in the test of 10 s no member's host took over 7%. That told us nothing, for once the load began the hosts of four took 29 to 37%. But in the first two dark minutes no survivor lost over 15% in the mean, where one had lost half in the third run.
So the machines differ as well as the code, and the table does not show what the cap gained.

| measure | target | second run | third | fourth |
| --- | --- | --- | --- | --- |
| cores for relays and offices | 368 | **512** | **512** | **512** |
| breaches | 0 | 0 | 0 | 0 |
| unread of 3.3 million | 0 | 0 | **121,174** | 0 |
| longest stall, s: before the cut; after it | 10 | **13; 28** | **98; 268** or more | **95; 187** |
| the same after the cut, between other offices | 10 | | **20** | **120** |
| messages that stalled for over 10 s | 0 | **12,397** | **386,437** | **125,268** |
| p99 over the floor in minutes 1 to 4 | 1.5 | **3.4, 2.7, 4.5, 3.7** | **55, 32, 8.3, 5.7** | **20, 6.6, 5.2, 4.1** |
| in minutes 5 to 7 | 1.5 | **10, 45, 5.5** | **391, 512, 533** | **5.6, 13, 34** |
| in minutes 8 to 10 | 1.5 | **12, 2.2, 5.2** | **infinite** | **219, 245, 148** |
| p50, ms | | 225 | 324 | 326 |
| p50 to `accepted` at headquarters, ms: all; before the cut | 45 | **104; 88** | **258; 181** | **245; 171** |
| a member's peak memory, MB | 512 | 434 | **533** | 485 |
| % idle, and taken by the host: relays' machines | | 26, 16 | 16, 24 | 17, 24 |
| offices' | | 41, 11 | 29, 13 | 33, 13 |

**That none was unread was close.** The last message was read 21.5 s after the load had ended. At 20 s, when the lab stops its senders, 772 were still on their way. Its readers go on for some seconds more, as in every run.

Of the stalls over 10 s between other offices, over four fifths had an end on one machine, which lost 43% to its host and was 4% idle. Without it the longest was 17 s before the cut, and 46 s after.

#### The backlog

The zone is dark from 240 to 480 s, and the load ends at 600. Rates are of the 20 s before.

| at, s | 240 | 320 | 420 | 480 | 500 | 540 | 600 | 610 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| thousands on their way to headquarters | 0.4 | 1.2 | 5.3 | 20.7 | 26.5 | 22.5 | 18.8 | 2.8 |
| from it | 0.2 | 0.4 | 0.8 | 7.1 | 9.4 | 10.5 | 8.4 | 3.8 |
| read by it, MB/s of about 110 offered | 110 | 110 | 109 | 68 | 81 | 114 | 117 | |
| read from it, of about 39 | 41 | 38 | 38 | 23 | 27 | 36 | 46 | |

- **Four members kept up for 80 s, and nearly for 100 more.** Then the hosts of two took a third of their processors, commits took 0.3 to 0.8 s, and all four windows of work were full. The cap does nothing for that.
- **With six again it read 113 to 124 MB/s, where the third run fell to about 50.** That is a twentieth more than was offered, so the backlog would have lasted about five minutes more. Most windows of work stayed full, and two members' hosts took up to half.
- **Declared uplinks walked down again.** From 440 to 580 s two members sent at 1 to 11 MB/s of their 208, and a third fell to 14 later. Headquarters' own mail backed up from then on, and had the stall of 187 s. A low rate is no strain either, so they kept shards.

#### What the cap does

`GET /v1/parts` lists each member's shards, which we had overlooked in the third run. This time we read it every second.
The most that one member held was 24 among four owners, which is the cap, and **18 among six, where the cap is 16.** Each giver checks it against its own map, before the log, so several can pass a shard to one taker at once.

An independent tester (a model) worked out the rest from the code. The cap only withholds a proposal, so it touches no promise.

| owners | 2 | 3 | 4 | 6 | 16 |
| --- | --- | --- | --- | --- | --- |
| the cap | 48 | 32 | 24 | 16 | 6 |
| shards that one strained member keeps, if the others are calm | **16** | 1 | 1 | 1 | 1 |

Keeping 16 is the cap's cost, and three members pay it while one is down. It was not measured. A member with a slow or full disk still gives up all its shards, by another path. A restart spreads them evenly, as the cut and the return did here.

## What to do next

1. Find why a declared uplink falls, with the new metrics, on real processes behind late relays. It did so in each run that recorded rates.
2. Let the window of work allow for the time that a grant takes to be used, within memory.
3. Count a full window of work, or a fallen rate, as strain.
