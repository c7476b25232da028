# Runs, offers and accounts

## The problem

A node cannot tell a restart from a restored backup, and no promise may rest on a clock. Yet a message must be delivered
once, in order, and never both fail and arrive. The starting design sketched a challenge and response before any
keying, with older runs settled first. It left open how a *sender* tells a recipient's new run from a late frame of an
old one, and it had six kinds of control frame.

## What was considered

These were argued through on paper against lists of crash and restore sequences. Only the last was built, so there are no
figures for the others.

| option | why not |
| --- | --- |
| A durable counter as the run id | It repeats after a restore, so new messages pass for old ones. |
| Release on shares alone, with no handshake | Tempting: 6 jammers can never replay `z+k` shares, so a message that decodes really was sent. But pause 40 relays, cancel the message, let the recipient promise never to deliver it, restore the recipient, and resume the relays. It has now failed and been delivered. |
| A session for each direction, opened by the sender | The reply to a message pays for a second opening, and the sender still needs a challenge of its own. |
| The sender finishes each older run before it starts the next | Not enough. A wiped recipient needs run 1's uncollected mail again while run 2's shares are already in the air. |
| Frames that say "skip 7" or "got 9" | Each needs its own retry, and its own argument for being harmless when late. |
| **One symmetric talk that states facts in full, and the recipient enforces the order of runs** | Chosen. |

## Why it works

*Freshness.* Runs of one office never overlap. If run Y echoes a stamp made after run X was adopted, then Y was alive after X
had started, so Y is the later. That one comparison replaces clocks, and serves both directions.

*Closing.* The design had the recipient close "every run that the sender no longer lists". That needs a flag for lists cut
short. Closing all other runs at the moment that one is *begun* needs none, and is the same thing.

*Cancels, skips and collected messages are one case.* An offer lists what the sender can still supply. All else is passed
over, and the recipient records what it passed. A first draft had the recipient forget those records below the sender's
floor. That is wrong: a restored sender's floor goes back down, and it would have read a cancelled message as delivered.

## What it costs

Four talks on two lanes at first contact, and one receipt on two lanes otherwise. In a simulated mission (600 offices,
200 s, seed 11) that was 19.7 MB of 3,670 MB on the offices' uplinks: 0.5%.

## What remained in 0.1.0

If a sender is wiped, sends, and is then restored to a still older copy whose run the recipient never heard of, those
resurrected messages arrive after the later ones. Neither disk knows of the other, so without clocks this looks exactly
like "wiped, accepted mail, restarted before any contact". Failing the messages in both cases would punish the common one.

A check written from the documents alone found a second way there, in 6 of its 14 runs: the recipient is wiped, gets mail from
the sender's run 2, and the sender is restored into run 1. Run 1's messages, long since read, were shown again after run 2's. That one
can be decided, because run 2 did know of run 1. Offers now name the finished ones among the last 8 runs, and the recipient closes them.

The first statement of the remainder was also too narrow: it needs no wipe if the message failed before any contact, or is 8 starts old.
It has since been closed: see [order](order.md).

## Deadlines

Wall-clock deadlines expire a whole outbox when a clock jumps. They count the office's running time instead. The price is
that time spent switched off does not count, so a deadline can be late but never early.
