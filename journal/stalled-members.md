# A member that stalls, and the window on the log

**Decision.** [The window on the log](members-read.md#the-window) narrows only for a backlog that is over 8 ms and also over a quarter of the time that the entry took.

## The problem

[At scale](scale-0.8.md#a-second-question-for-more-machines), one survivor lost half its processors to its host, and headquarters' intake halved. [The window of work](slow-commits.md) seemed to bind only at commits of a second, and these took about a third of that.
But a member has a second window, which that simulator lacks. It narrows while any member's last batch took over 8 ms, since a shorter queue makes shorter batches.

**That is false for a member whose processor is taken away.** Its batches are long however little they hold, so every member's window falls to its floor of 16 KiB and stays there. The same member makes commits slow.
The rate is then 16 KiB for each commit's time. A delivery takes about 130 bytes, and we reckon a member's commands at scale at 60 KB/s, so the floor binds from commits of about 0.3 s. That run recorded no windows, so this is inference.

## Options

`placement/src/sim/overload.rs`, with 10 s of warming and 10 s measured. Appliers need 1 ms for an entry, and one of them also waits before each batch, for a random time. Cells have entries a second, and the longest wait for the slowest applier in ms.

| a commit takes, ms | the mean stall | before | an eighth | **a quarter** | a half |
| --- | --- | --- | --- | --- | --- |
| 1 | none | 962; 20 | 962; 20 | 962; 20 | 968; 23 |
| 20 | none | 934; 29 | 934; 29 | 949; 29 | 994; 89 |
| 80 | none | 915; 65 | 944; 68 | 985; 105 | 997; 386 |
| 300 | none | 890; 174 | 965; 240 | 993; 386 | 998; 489 |
| 40 | 10 | 171; 97 | 175; 97 | 290; 89 | 876; 192 |
| 100 | 30 | 63; 176 | 68; 179 | 184; 227 | 740; 425 |
| 300 | 10 | 152; 94 | 723; 201 | 849; 365 | 937; 595 |
| 300 | 30 | **44**; 172 | 416; 299 | 615; 332 | 754; 524 |
| 300 | 120 | **26**; 560 | 34; 746 | 82; 647 | 235; 811 |

**The cost** is in the third and fourth rows: where appliers are truly full and commits are slow, a read waits up to twice as long. A half gains more, and costs six times. A commit takes about two batches when appliers bind, so at a half nothing holds the queue.
**The gain is partial.** Stalls of over a quarter of a commit still hold the window near its floor.

A floor that grows with the commit's time was rejected on paper. A queue lengthens commits, so on members too slow for that floor it would feed itself.

## On real processes

Twelve senders offer three members 1,200 notes a second, over 48 relays. The members are 160 ms apart, and one is stopped and continued at random, for 30 ms on average. Builds have no link-time optimisation,
and shared six cores of a machine whose load average was 150 to 190. The runs were in turn, on one workload.

| | before | a quarter | a half |
| --- | --- | --- | --- |
| read a second, from 8 to 24 s | 1,022; 1,142; 1,101 | 1,167; 1,203; 1,217 | 1,149; 1,141 |
| the longest wait, s | 9.5; 4.3; 5.8 | 5.9; 3.4; 3.7 | 3.6; 3.3 |
| the mean window, KB | 17; 17; 17 | 19; 51; 31 | 54; 56 |
| % of samples in which commands waited for it | 48; 53; 55 | 49; 21; 30 | 18; 14 |

So the floor did bind. The first run with a quarter had backlogs of 180 ms, three times the others', and its window hardly left the floor. The mission's own mail was too heavy for that machine.

    workloads/variants.py fan-in W --seed 83002 --offices 13 --relays 48 --seconds 24 --mbit-s 4000 --bytes 4096 --rate 1200 --members 3 --zones 3 --zone-delay-ms 80 --no-faults

## At scale

[The third run](scale-0.8.md#in-the-dark-the-window-of-work-binds) had a slow survivor throughout. This window stayed above its floor, and commands waited for it in a fifth to two fifths of the samples. **But intake still fell by three tenths, since the window of work was full.**
So our guess that this window bound first is unproved, and no gain at scale is shown. Before the cut, with commits of about 0.15 s and backlogs of 30 ms, it still lay near its floor.

## A second reading

A reviewer (a model) flooded three members with notes of 100 bytes for 20 s, and kept one stopped for half of the time. All ran on three cores of a busy machine, once each.

| stops of | 30 ms: before | now | 30 ms, and syncs of 60 ms: before | now | 1 s: now |
| --- | --- | --- | --- | --- | --- |
| read a second | 2,202 | 2,831 | 2,354 | 2,047 | 1,994 |
| the longest read with its collect, s | 1.0 | 0.6 | 0.8 | 0.7 | 0.7, and 1.1 for a claim |
| the widest window, KB | | 33 | | 43 | 33 |

Every note was read once, and no member passed 85 MB. Only the member that stopped for seconds refused requests, with 503. `/metrics` always answered, also at a member that was left alone, and passed `promtool`.

**The rule can feed itself, in the model.** The time that an entry took includes its queue in the log. So where the log's own rate binds, a wider window raises the bar for narrowing it. These runs had 20 s of warming, and a limit on that rate which the committed model lacks.

| entries a second; the wait | before | now |
| --- | --- | --- |
| The log commits 200 a second, in 100 ms, and one member stalls for 30 ms. The wait is for a commit. | 60; 0.09 s | 200; **3.9 s**, with a window of 2 MiB |
| The same in 20 ms, with no stalls | 200; 3.8 s | 200; 3.8 s |
| Commits take 300 ms, and one member needs 10 ms for an entry. The wait is a read's there. | 57; 0.03 s | 101; **0.45 s** |
| Commits take 1 s, and it needs 3 ms | 274; 0.5 s | 255; **2.2 s** |

So nothing but 2 MiB bounded such a queue before either, and a stalling member hid that. Sends, claims and collects would wait in it. With one slow member a read's wait grows by more than the twice given above.
The model's writers never run out of commands, where real ones are also held by the window of work. No real run showed it. Comparing with the quickest recent entry's time might end the feedback, and was not tried.

## What was left alone

- **Shards that move when a member drops out for a second.** We saw no cheap gain by reading, and missed [the shards that strained members pass on](scale-0.8.md#one-member-ends-with-nearly-all-shards).
- **Turns by sender.** They put a backlog on the busiest senders, so the longest stall was 28 s where the median was 11. Oldest first would shorten that, and let one sender hold up the others.
