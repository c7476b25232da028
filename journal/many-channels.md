# Many channels

**Decision.** A train may carry several channels' mail. Named channels take turns for the offer's places, and the default channel counts against no limit.

## A batch on 80 channels

80 notes of 200 bytes were readable after 728 ms on a channel each, and after 89 on one (`bench/scripts/time_channels.py` at `5324dbd4`, on four busy cores). A train held one queue, and the
10 ms between short trains is one clock for the recipient.

| option | verdict |
| --- | --- |
| A clock for each channel, or none while mail waits | Not built. It leaves 80 plans, 80 keyings and 80 frames on each lane. Only 56 transfers may be under way, and 4 on a thin link, where [headers then cost 2.7 times the bytes](trains.md). It would have mended loopback alone. |
| Several channels share one stream | Not built. The recipient takes a stream's channel from its first message, and proves order across a sender's lost disks by that. 0.7 would deliver out of order. |
| **A train takes several queues** | Chosen. A manifest names only an incarnation and rising numbers, and the recipient already took each message's stream from its envelope. So the wire is the same, and 0.7 receives such trains. |

Only queues that cannot fill half a train mix. Otherwise a note would take along up to a second of another channel's backlog, and wait for it.

In virtual time, on 72 relays (`cargo test -p splitmesh-lab --test sim a_batch_on_many -- --nocapture`):

| link, and case | one channel: time, frames of shares | 80 channels |
| --- | --- | --- |
| 1 Gbit/s | 30 ms, 134 | 30 ms, 134 |
| 384 kbit/s | 20.4 s, 1,046 | 22.4 s, 1,121 |
| 1 Gbit/s, syncs and jobs up to 100 ms late | 364 ms, 134 | 305 ms, 134 |
| 8 Mbit/s, read from disk after a restart | 1.13 s, 64 | 1.15 s, 64 |
| 8 Mbit/s, sent again after the recipient lost its disk | 3.8 s, 131 | 3.9 s, 134 |
| 8 Mbit/s, 400 notes | 4.0 s, 323 | 4.1 s, 324 |

On real processes the batch took 35 ms either way, and 300 notes 96 ms against 80, on four busy cores. A letter beside 2,000 abandoned channels took 13 ms.

### What the first design missed

- **Keyed mail must find its train again.** A train's ledger is wide. Sent singly after a restart, each note would cost more frames than before the change. So the queues that may belong together are loaded first, and the oldest train goes first.
- **The offer.** Notes that are posted one by one took 70 ms against 30, in the same frames. The first new channel's offer was out, and the next had to wait for its answer. A train with an unlisted named channel now sends an offer that asks nothing, and the next ask repeats it. That alone brought 70 ms to 30.
- **Turns.** The turn first passed to the stream after the train's first. With 340 busy channels the default one then waited for hundreds of trains. It now passes to the first queue that the train left behind.

## Abandoned channels

The limit of 100 channels was there so that one offer could list every stream. It counted mail that only awaited collection, and the default channel. So 100 unread replies stopped ordinary letters.

| option | verdict |
| --- | --- |
| Count only channels with undelivered mail | After the recipient's restart every channel must be asked after, so the offer overflows all the same. And 100 replies to an absent office would still stop the next. |
| Let the oldest spares give way | [That lost mail](bugs/known-4-spares-give-way.md). |
| No limit | The recipient keeps a cursor in memory for each queue with uncollected mail, and [must bound them](full-tables.md). |
| **Streams take turns for places, under a limit of 2,000** | Chosen. Normal and bulk mail then fit the recipient's 4,096 cursors together, also at 0.7. |

The default channel is outside both limits, and a scoped token may have seven eighths of the channels, as of a recipient's bytes. So a program that abandons replies stops only its own new channels.

A stream that has waited for its place sends keyed mail only once an offer with it has been answered. Otherwise each restart of the recipient would draw all the spares again.

Sorting the streams at each step took a third of a test with 2,000 of them. While places are short, only an offer or an answer now changes them.

## What an independent tester (a model) tried

It found that [pages put off an idle sender's ask](bugs/pages-put-off-an-idle-senders-ask.md), that [one message could fail its train](bugs/one-message-fails-its-train.md), and that the threat model still had a train on one channel.

These held, on real processes, five times each: 1,200 messages on up to 450 channels, with cancels and six kills of either end, with `memory_mb = 16`, a wiped recipient, a mailbox, or a sender of three members.
So did explorer seeds 0 to 439 and wide seeds 0 to 59. Of seeds 300 to 359 with short shares, 314 passes its bound on waiting: a stolen office's junk puts 22 s of queue on a link of 400 kbit/s.

## What is left

- A sender's step walks all of a recipient's queues about ten times, so 2,000 abandoned channels cost each later message some CPU. Parking them outside that list was not built.
- Members store the next position of each channel in one row, which 2,000 channels make about 70 KB.
- Each start of a sender makes new queues, so 4,096 can still be reached, and new named channels then wait. Cursors would have to be read from the store on demand.
- [Held mail that holds up other channels](bugs/held-report-holds-up-other-channels.md) is of another kind: a mailbox must not learn the channels, so it has one line for them.
- The parcels in a mailbox's lines for different senders share no train.
