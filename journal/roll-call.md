# A roll call that does not drain

**Open.** 3,000 offices each send headquarters 200 KB within a second. The simulator gives a p99 of 1.77 times the floor, better than the 1.95 of 0.3. On 32 real machines 0.3 gives 2.32 and reads everything, and 0.4
leaves over 4,000 of 25,000 messages unread after 45 s. It was found late, because the new flow control was tuned only in the simulator, where processors are free.

## What we saw

Seeds 4131 to 4133 at `b10265c`, with 150 offices on each machine of 4 cores. Headquarters' rate fell from 115 a second to about 5, for 25 s, and had climbed to about 100 when the run ended. No promise was broken.

| the mean of 25 field offices | just after the call | 18 s later | 29 s later |
| --- | --- | --- | --- |
| links up | 240 | 209 | 209 |
| frames sent | 1,295 | 2,395 | 2,893 |
| control bytes sent | 3,784 | 35,381 | 55,255 |
| repair bytes sent | 0 | 53,181 | 87,953 |
| their machine's idle time | 32% | 6% | 7% |

The median of mail that never touched headquarters rose from 0.2 to 12 s. So the offices' machines were full, and it was the offices' own reaction that filled them: 118 ms of CPU a message, against 45 for 0.3. Real offices do not
share processors, so a real network may fare better. That is not shown, and the one collapsed run of [`hub-part`](busy-hub.md) may have the same cause.

## Tried

| try | result |
| --- | --- |
| **Shed first windows at the relays again** (`2a5a148`), as [0.3 did](first-windows.md). The guess was that 900 MB of first windows buried headquarters' link. | 5,968 and 2,765 unread on seeds 4132 and 4133, and 5,501 on other machines. No cure, so it was taken out. It worked as built in the simulator, but we did not confirm that it set in on these machines. |
| The new links with the old credit (`07f035b`), to tell the two rebuilds apart | All read on seed 4132, but at 4.10 times the floor, with 59 ms of CPU a message. Seed 4133 gave 5.67. So each rebuild has a part in it. It was built without link-time optimisation, as was the try above. |

## Next

Run it with the offices on twice the cores, to tell the lab's limit from the product's. Give the simulator a processor that offices share. Then look at what an unanswered ask sets off: wide asks, suspicion of links, and the conviction of an operator.
