# One rate controller for both directions

**Decision.** Pings are judged in rounds by the order in which they were *sent*. A late round puts the rate under what the link
has delivered, and delay that this does not cure is someone else's. [docs/internals/links.md](../docs/internals/links.md#rates) has the design. This
replaces the controllers of [link-rates.md](link-rates.md), whose reasons for pings and for the handshakes' estimate still hold.

## The problem

Over real packets the old uplink took 2.4 to 3.6 times the link's own time behind a queue of 50 ms, and beside one upload it got slower
with each file: 0.8, 2.1 and 3.3 times plain TCP's time. Three causes:

- A round was the first 13 pongs to *arrive*. Those are the ones that met no loss.
- Any growth of delay lowered the rate to what got through, and what got through was never more than the rate. Another flow's queue ratcheted it down.
- A downlink had no rate until 180 ms had queued, which a queue of 50 ms never shows.

The lab's shaper sits above TCP, so it showed none of this. We wrote a model in packets (`rates/tests/model.rs`: a queue that drops,
resends by timeout, a Reno rival), which runs 100 cases in a second, and checked each version on real packets.

## Versions, in the order tried

"Own times" are the model's, for 2.9 MB on 2/8 Mbit/s and 600 ms. Each version was dropped for the fault beside it.

| version | what broke it |
| --- | --- |
| Rounds by sending order. Late means over half a round trip. What is delivered counts at all times. | After a loss, one resent packet completes a whole frame, so arrivals read twice the link's rate. The downlink settled at 50% loss. |
| Late means 25 ms. Delay that is steady for two rounds of draining is someone else's. | The office's own queue passed for another's whenever the lowered rate happened to equal the link's. Queues of 4 to 67 s. |
| The same, but halve the rate before deciding, and lower what is proven if that cures it | A window-based rival's queue shrinks when we back off, so it always "cured" it. The rival got 95%, and a file took 26 own times. |
| Drain until a deadline, and call what is left foreign | The queue grows for a round trip after the verdict, so the deadline came early. Queues of 13 s. |
| **Compare two rounds at the lowered rate. Forget what is proven only after three shortfalls.** | Kept. 1.2 to 1.6 own times up, 1.0 to 1.9 down. |

Real packets then found what the model lacked:

| found | cure | gain by itself (`short-queue`, up, over the link's own time) |
| --- | --- | --- |
| After one loss, Reno's window is 5 to 9 packets, so every later frame on that connection takes two flights. Pongs were a round trip late at 280 kbit/s on 2 Mbit/s, and the rate never came back. | A pong that is late by just one round trip is not late. | With the next two rows: Reno from 3.0, 5.8, 8.0 to 2.4, 1.9, 1.8. |
| BBR spreads a frame over a quarter of a round trip, which read as a queue of 100 ms. | On the uplink, late is at least a third of a round trip. | BBR from 2.2, 1.7, 1.7 to 1.4, 1.5, 1.5. We did not separate the three. |
| The first rate was twice the handshakes' rate, which was itself 24% over the link's. | If many handshakes were held up by a second, start at 80% of theirs. | |

The simulator's tests found two more. With 900 ms of jitter on every packet, chance growth passed for a shortfall and the rate sank to 100 kbit/s; growth now
counts only beyond the scatter of the round. And a declared rate that is exactly right never drained the queue that handshakes had left; it does now.

## Where it stands

Real packets on a busy machine, three files a run. CUBIC could not be chosen in a network namespace, so Reno stands in for it.

| | TCP | `0be0663` | `6de6000` |
| --- | --- | --- | --- |
| `short-queue` up, over the link's own time | BBR | 2.02, 1.68, 1.76 | 1.59, 1.34, 1.47 |
| | Reno | 3.61, 2.40, 3.38 | 1.87, **1.98**, 1.59; an earlier run 2.53, 1.95, 2.09 |
| down | BBR | 2.31, 2.16, 2.21 | 1.62, 1.37, 1.29 |
| | Reno | 3.12, 2.44, 2.30 | **2.04**, 1.29, 1.36 |
| `beside-upload`, over plain TCP's time | Reno | 0.80, 2.06, 3.31 | 0.73, 0.95, 1.03 |
| | BBR | 1.10, 1.15, 1.21 | **1.25, 2.02, 1.56**, and **1.34, 1.77, 1.81**; an earlier run 1.03, 0.96, 1.28 |

With Reno, one frame of a 2 MB message is a burst of 48 ms into a queue of 50, so some lose their tail at any rate.

Beside a BBR upload it is worse than before. That rival keeps a queue of about one round trip, which the rule for second flights reads now as nothing and now as 100 ms. The jumps pass for shortfalls, and the rate settles at a third of the link.
Two cures were tried and not kept:

| tried | runs | why not |
| --- | --- | --- |
| Remember foreign delay for 2 s after it has gone, since BBR empties its queue every 10 s | 1.55 to 2.07, 1.04 to 1.15, 1.52 to 1.93 | No gain. |
| Also excuse second flights only on paths over 200 ms | 1.18 to 1.24, 1.35 to 1.98, 1.12 to 1.18 | Better in two of three, but a Reno run reached 1.63, and the model's link that falls to a tenth queued over 20 s. |

[shared-links](shared-links.md) has what was done next.

## Options not built

| option | why not |
| --- | --- |
| The kernel's count of resends | Exact and quick, but behind a proxy it describes the near side, so pings would still be needed beside it. |
| A ping on another link than the share's, which no window can delay | It would miss an overflow in a queue that is limited in bytes, where a small packet still fits, and the rate would run away. |
| Asking relays for filler, to time the downlink at a start | It would give a true first rate, for a new frame at relays and 50 KB a start. The guess of three times the uplink's is wrong on a symmetric link. |
| Choosing BBR for our sockets | It cures the bursts that Reno overflows with. But it is often not loaded, and it adds a quarter of a round trip to every large frame. |
| A loss threshold low enough to be fair to Reno | At 2% of random loss it would fire all the time. So beside a rival in a long queue, a backlog of minutes takes 35 to 90% of the link. |

## Slack that follows loss

With six jammers a first wave has two shares to spare, and 2% loss makes about ten of 240 late by a resend. The office counts pongs that later ones overtook,
one outcome for each link, and reports a loss rate once over six links agree. The planner adds the expected number of late shares and one standard deviation,
unless that takes over 15% of the message's pieces: on a long message a resend is a small part of the wait.

| `loss-with-jammers`, 256 KB, median of 21 | `0be0663` | now |
| --- | --- | --- |
| from the field office: with 2% loss, over none | 2.06 | 1.03, for 9% more share bytes |
| to it | 1.93 | 1.01 |

A fixed slack of 6 would cost every office 1 to 3% for ever. We first meant to learn loss from idle pings alone, which would have taken ten minutes; now each
loss makes the next 64 pings follow closely. Only pings beside mail count, since pongs that a busy start made late could mark an office until each link was next pinged.
