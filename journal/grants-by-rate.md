# Grants that hold a rate

**Decision.** A grant names a transfer, an offset and, if need be, a rate. It holds that part of the downlink for as long as its bytes should take. A busy office tells its senders how late it is.

All figures are simulated, one run each, on seeds that we tuned on.

## The problem

[Credit](credit.md) covered two seconds of the downlink, so urgent mail waited behind two seconds of queue. Finding the next grant scanned the senders under way. A crowd was
met by closing and [shedding](first-windows.md) first windows, which resent 760 MB in a roll call.

## Options

| option | verdict |
| --- | --- |
| Bytes outstanding, up to the link's rate times one delay, as in Homa | Round trips here run from 20 ms to 2 s. One figure starves satellites or buries the link. Not built. |
| Pace the grants themselves, as in NDP | A first window, charged on arrival, leaves a bubble of a round trip. Nothing slows it when the rate is wrong. Not built. |
| **Each grant holds a rate, and covers that sender's own round trip** | Kept. The window still clocks itself if the rate is wrong, and a dead sender's hold ends by time. |

The turn is the time at which a transfer began to wait, plus four times what it has left. That is the uplink's rule. It needs one ordered set, where a part kept for the oldest needs two.

## What each step gained

| step | hub that restarts, p99 over the floor | roll call of 1,000: p99, control and resent MB | slow hub: p99, and frames that it sent |
| --- | --- | --- | --- |
| before | infinite | 2.01, 13, 172 | |
| offsets, one queue, spill (`d17b8aa`, or just before it) | 1.77, 1.88 | | 35 s, 140,000 |
| rates in grants, budgets by priority, capacity by what arrives | 1.71, 1.78 | 1.93, 22, 10 | |
| `delay_ms`, late answers teach the lag, rates reviewed each second | 1.60, 1.54 | 1.87, 9, 0 | 26 s, 57,000 |
| the earliest turn takes what comes free | 1.63, 1.52 | | |

The slow hub takes 60 µs a frame, and 1,000 offices send it 8,335 messages in 15 s. The last step was for thin links, where it took one isolation seed from 29 s to 19. A roll call of 3,000 went from 1.95 to 1.77
and from 2.92 to 1.56 bytes a byte. Its median went from 2.2 to 3.4, since first windows now share the link where most used to be dropped. The mission did not move: p99 1.402 and 1.405.

## What we got wrong

| guess | what happened | now |
| --- | --- | --- |
| Grants should shrink with the queue that pings show. | The rate controller does that too. Under 900 ms of jitter the two drove each other from 20 Mbit/s to 120 kbit/s. | Grants go at most a tenth under the rate, and only the controller goes lower. |
| A window can follow the measured round trip. | A queue lengthens it, which widens the window. 400 kbit/s kept a queue of 3 s. | The shortest round trip of the burst. |
| A late sender can be paced to what it reached. | Its grants were what was late. It got slower with each, and a hub idled for 40 s with 350 waiting. | That bounds its window and its hold, and not its pace. |
| A quarter more than the link can always be granted. | When senders did deliver, the queue stood at seconds. | Only while less arrives than the link carries. |
| A grant that brings nothing can end early. | Its shares were in the queue. Thirty senders were granted in turn, and urgent notes took 43 s on 384 kbit/s. | It holds for its bytes' time, and they take 3.7 s at worst. |
| A lost grant is best repeated by an ask. | Each drew answers on eight lanes into the full downlink. | One wide ack. |
| What a sender says that it has sent has arrived or is lost. | Offers overtake shares. | Only once shares have stopped. |
| Mail that has waited is a backlog, and needs no first window. | At a hub it waited for memory, then held that memory two round trips longer. | Only after the office or its peer was away. |
| Unfinished first windows measure a crowd. | One thief made a thin link seem 14 s late. | Each sender counts for at most 200 ms. |

## What remains

- A sender's first window goes by the rate that the recipient reports. If that is a guess and three times too high, many first contacts queue 25 s of shares (wide seed 8026077).
  The challenge could say how many others have just been challenged.
- A hub that is short of processor reads half its best while hundreds of first windows arrive interleaved, and makes that up afterwards.
