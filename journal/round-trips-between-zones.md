# Round trips between zones

**Decision.** A read's barrier takes one round trip at every member, and a learner hears of a commit as soon as a voter does. **The copy still goes before the log's entry, so the target for `accepted`, 28 ms at the leader and 40 elsewhere, is missed.**
The design that was planned for it would not have made any message readable sooner.

## The problem

With six members in three zones 20 ms apart, headquarters' mail waited [300 ms beyond its floor, and other mail 124](zone-outage-at-scale.md#the-ten-minutes). These are hops of 10 ms, counted from the code.

| | in the leader's zone | at another voter | at a learner elsewhere |
| --- | --- | --- | --- |
| A commit with content: accept, key or deliver | 4 | 5 | 6, now **5** |
| of that, the copy | 2 | 2 | 2 |
| A barrier: before each read, and each send under a scoped token | 2 | 4, now **2** | 4, now **2** |
| A barrier that finds one under way | up to 4, now **2.5** | up to 8, now **2.5** | the same |
| The states of pending mail, for a list or a repeat | 2 for each other owner, now **2** in all | the same | the same |

Outbound mail has two commits in series. Inbound mail has one, and then half a turn of its reader's loop.

## Why the copy does not go beside the entry

The plan was a parallel commit: the entry names a *promised* copy, the client is answered once both are done, and a later entry records the receipt. A prototype for timing had answered in 26 and 37 ms.
**The wrong guess was that this shortens the wait from send to readable.** The message may be keyed only after that later entry, which is proposed when the receipt is back: just when today's one entry is.
Readers and a conversation's next owner act on the log too, so deliveries and keys gain nothing either. The prototype never listed its second copy.

To gain, an entry must take effect while its copy is in doubt. A writer that dies under load usually leaves one whose copy never comes, since puts are longer than entries. All of these were rejected on paper, and a second reader (a model) found no way round the first two.

| option | hops saved in a commit | why not |
| --- | --- | --- |
| Undo such an entry | 2 | An accept has given an id, a position and an idempotency key, and may have been keyed. A delivery has moved a cursor, and others follow it. Repeats, readers, owners and receipts would all have to wait for word of the copy, and a holder that has restarted must still find it. |
| Every applier waits at the entry for its holders' word | 2 | Each commit of the office would wait for the slowest put of any member. One silent member would stop all, and the verdict would lie further on in the log. |
| Holders send their receipts to the leader, which holds the entry back | 1 in two zones of three | The log would keep half-made entries. It saves 2 only if the leader's zone takes the one far copy of all mail. |
| Keys are drawn and copied ahead | 2, for keying | A memory image that is resumed twice would use a key twice (R14). |
| The key is drawn and copied while its accept commits | 2, for keying | Its size needs the plan, so the office would plan for mail that has no id yet, and take that back. |

## The barrier

A member asked the leader, and that asked the voters. Now the member asks the leader and the voters at once, and takes the most that a majority has applied. It is [the earlier argument](members-read.md#a-barrier-for-what-was-confirmed), with what the leader used to know put into the answers.

| an answer counts only if | since otherwise | a scenario fails without it |
| --- | --- | --- |
| The voter serves | Its earlier process may have applied more | yes |
| It follows the same leader, by the vote that it has saved | A later leader may have changed the voters | yes |
| No answerer has met another process of it | It may be a frozen twin | yes |
| The leader is among them, and knows the same voters | Other voters may have confirmed more | no, only a test of the rule |
| The result is an entry of this leader, and past the last change of voters | The same, and an era may have replaced entries | the same |

The second reader's attempt to refute it added one thing: the first draft took the leader's word for who is a twin, the leader included. Otherwise, or if answers are late, the leader names the committed index as before.

An independent tester (a model) found no stale read on real processes, with `by_hand/stale_reads_in_chaos.py`: 100 s each with four and with six members that were paused, cut off, slowed and killed, and whose `tolerate` changed.
With six, each of four checks was answered about 5,100 times: collected mail, a new message's state, a repeat and a revoked token. That script has no twins, and no planted bug has shown how sharp it is.

**These changes nearly blinded one of lockstep's tests.** It first caught a vote from an old disk at seed 52 of 100. Its ambushes overlapped, so that one's cuts kept another's victim from polling, and the last cut came at a random time.
Now one runs at a time, and cuts as the victim logs that it has polled. Seven of the first eight seeds catch the bug, and the other was stopped after 100 s.

## Where a commit's time goes

    workloads/variants.py hub-part W --seed 54001 --offices 24 --relays 72 --load 60 --links 20 --seconds 15 --no-faults --members 6 --zones 3 --zone-delay-ms 10
    splitmesh-lab run W --out record --observe 100 --drain-s 8

All nodes shared four cores, at a raised priority, of a machine whose load was about 120. Folders were in memory, and builds had no LTO. A build that timed each job, with the new barrier and before the learner's change, gave these medians in ms:

| | the copy | the log | hops explain |
| --- | --- | --- | --- |
| the leader's zone | 24 | 33 to 35 | 20 and 20 |
| other voters | 24 | 44 to 46 | 20 and 30 |
| the learner | 24 | 56 | 20 and 40 |

That is how the learner's further hop was found. It had no vote to count, so it waited for the leader's word. But a voter announces its digest only for what is committed, and all members hear that.

**The log takes about 14 ms beyond its hops, and the copy 4.** About 3 of those are [the gap between rounds](members-add-up.md#rounds). The rest follows the processors: at the usual priority the copy took 27 ms, and the log 82 to 113.
So the 101 ms that were seen at scale need no further round trip to explain them. We did not split the 14 further.

## What it gained

The same workload, with the two builds in turn. These are ms beyond the floor, for two seeds (54011, 54012), and about 165 outbound and 760 inbound messages each.

| | before: p50 | now | before: p90 | now |
| --- | --- | --- | --- | --- |
| inbound | 192; 184 | 176; 163 | 234; 216 | 205; 186 |
| outbound | 243; 229 | 232; 216 | 293; 274 | 287; 260 |
| to `accepted` | 78; 78 | 74; 67 | 115; 111 | 114; 98 |

The later build also had other work on sending, so these compare builds. With the barrier alone (seed 54001), inbound went from 178 to 167 at p50 and from 221 to 199 at p90, and outbound from 223 to 220.
The simulator has each change by itself: a barrier takes 20 ms at any member, and a learner's proposal 33 ms as a voter's does. A headquarters of one machine had a p50 of 92 each way, in a quieter hour.

Near members lost no rate. `measure.py overload-cpu --once --members 3 --rate=5000 --offices 9 --relays 60 --seconds 8 --seed 54021` read 4,222 and 5,139 a second in its last third before, and 4,773 and 5,012 now, on the same four cores. The full flood was not run.

## The second after a silent leader

A send [once waited 1.7 s](zone-outage-at-scale.md#the-leader-fails) though a new leader served after 0.6. **That run is still not explained.** With three members and the leader cut off, the same workload had these:

| messages a second | new leader, s after the cut | the last slow send is answered |
| --- | --- | --- |
| 120 | about 0.8 | 0.9 |
| 390, on full cores | about 0.65 | 1.05 |
| 220, at the usual priority, where calm sends took up to 0.5 s | about 0.8 | 2.1, and the longest wait was 1.6 |

In the second, every request was traced. The last were those that had been given to the silent member itself. It holds them until it finds that it has no majority, and the client then sends their bodies again, behind the survivors' backlog.
A client that cannot hear it waits for its own timeout, which is 1.1 s in the lab. **A wrong guess: the second for which a repeat waits for its message's owner.** That took 18 ms.

**Another such second was found, with five voters.** All campaign together. One won, and a rival whose trial had come a few milliseconds later then deposed it with a higher ballot of the same term. The rival lacked the winner's first entry and lost, and everybody left it its second.
The simulator's test of a killed leader met this when its load changed. For 0.6 s after it has voted, a voter now refuses a trial for that term.

That cures the case that was traced, **but not the kind:** two trials can still both pass before either vote. In the simulator, with no distance, 3 of 418 kills of a leader took a second without the rule, and 1 of 361 with it, which is too few to show a gain.
With members 20 ms apart, none of 159 failures did without it. Three voters cannot meet any of this, since the winner needs the other's vote.
