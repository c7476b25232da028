# What the isolation seeds found

**Decision.** The bound on a healthy pair's wait stays as it was written. Nine faults were fixed to meet it. A flood that begins behind a
queue on a 400 kbit/s link still passes it, in about one isolation seed in 360.

## The problem

Of the 1,000 isolation seeds in 1000..7000, 46 passed the bound. All had been put down to "a stolen office floods a thin link". Printing each
office's link queues beside its frames in the trace showed that this guess was wrong: a third had no thief, or no queue.

## Causes

| seeds | cause | fix |
| --- | --- | --- |
| 314, 566, 1748 | Unfinished transfers counted as a flood only past 64, which is 5 s of a thin link. | The limit follows the downlink, from 8, and senders keep to it. |
| 338, 2258 | A jammer's 250 early pongs a second are 180 kbit/s. Six of them buried the link. | Its link is closed for a minute, and it is no longer pinged to measure. |
| 602, 1514, 6752 | A wasteful plan waited as long as it would take to send, even when no link was missing. That doubled every wait on a small fleet. | It waits only if either office has lost links. The link report says so. |
| 1256 | A 64 kbit/s sender held the whole downlink's credit. | Credit counts against the downlink only as fast as it is used. |
| 3932 | A sender that wanted more than the downlink's worth never left the head of the line. | No sender wants more than that. |
| 5858 | Small grants passed the first in line, who was waiting for the downlink and not for memory. | Only memory justifies passing. |
| 4736, 125246 | The downlink's rate was measured across a pause, and fell to a twelfth. | It falls only if the rate during the pings agrees. |
| 115544 | Between two satellite offices, credit took longer to come round than it covered, so it shrank to its least. | It also covers two round trips to the nearest relays. |
| 8732, 11624 | A mute ended before the queue behind it had drained. | Junk near a mute's end starts the next. On a busy link a quarter of a flood is enough. |

| after | seeds over the bound |
| --- | --- |
| nothing | 46 of 1,000 |
| transfers, wasteful plans, credit in use | 13 of 1,117 |
| closing the pongs' links, the cap on credit | 7 of 1,950 |
| turns for the downlink, quicker mutes | 4 of 2,450 |

These are seeds that we tuned on. [Wide seeds](wide-explorer.md) have the figure for new ones.

## What failed

- **Not pinging a relay that guesses**, alone. The first ping on a link starts the stream.
- **Taking the closed link's slot out of plans** was not tried: a fleet with no relay to spare would have no plan, at a jammer's choice. The slot stays, as one
  of the jammers that plans allow for. Even the second that its redial took broke the bound (seed 14234), so it stays live through that too.
- **Closing it for ten minutes.** A relay that had stopped jamming stayed shut out, and stranded a message (seed 1295).
- **Taking the larger of the two downlink measures as the rate.** The model link in `rates/tests.rs` was then 87% busy, against a limit of 90.

## What remains

Junk is seen only when it leaves the queue. If two thieves send three times what the link carries, or one starts behind a first window, the queue is
15 to 45 s long by the time that they are muted, and outlasts the 10 s that the bound allows for. The pair is late once, by up to four times the bound.

| option | why not |
| --- | --- |
| Put a thin downlink in the office's card. | The best next step. A sender that keys on a card sends 384 KiB before it hears the rate, which is 8 s of this link, and most of these seeds begin so. It changes the roster's format. |
| A smaller first window on a card. | It would add a round trip to large first messages, which set the mission's p99. Not measured. |
| Mute the heaviest sender once pings show a long queue. | A ping shows a queue of 3 s only 3 s later, when it is 12 s. Argued, not built. |
| Count what comes beyond credit. | Credit is renewed as bytes arrive, and they arrive at the link's rate, so the excess lies unseen in the queue. |

For the same reason, a stolen office that ignores its credit and sends whole, valid messages is not muted until its share of the inbox is full. No
seed draws that. Bytes from one sender that arrive while one ping is out, beyond its credit, would prove it.

The model's downlink is one queue without loss. Real TCP would hold most of it at the relays, where a mute drops it.

## An honest office muted

The outside check saw this twice on real processes, 2 to 4 s after 37 of 72 relays restarted (its seeds 606 and 634). A trial check, that no
seed without a thief warns of `muted`, failed in 31 of seeds 5000000..5008000. Printing each useless frame with its reason gave these causes.
Two are fixed and two are open. We do not know which, if any, the outside check met.

| cause | seen in | state |
| --- | --- | --- |
| The recipient has a new key, and the sender sends a first window under the old one. | 5005863, 5006643, 5003419 | Fixed. A successor takes bad tags as spares, from the same allowance, until 10 s after the sender's first good one. |
| Shares sent on credit come after a cancel. The allowance was 768 KiB, and the credit 10 MB. | a scenario | Fixed. The allowance also covers the most that was lately promised. |
| The sender has a new key, and the recipient has yet to hear of it. | 5003535 | **Open.** The recipient can use none of those frames, and the new key ends the mute, so the harm is the false warning. |
| More than half the relays deliver 3 s late. | a scenario | **Open.** See below. |
| More relays forge or repeat frames than the policy allows for. | 5000299, 5001105, 5001315, 5002080 | No fault. So many can speak in any office's name. |

Commit 6bfc334 has the check, which passes over the last kind of seed. It now fails in 1 of the 8,000, seed 5003535, so it is not in `explore`.

We did not excuse bad tags at every office. A jammer's would use up the sender's allowance, and its lanes would be muted later. Nor did we only raise
the bar for muting the office: each of its lanes would then be muted instead, for 20 s.

### Late relays

Take the scenario `regressions::shares_sent_on_credit_…`, and leave out the cancel. For one message of 8 MiB, the recipient gets 12 MB of shares that it
uses and over 45 MB that it has already. Most come in lots of 3 MB, four times a second. That fits the sender's repairs: each answer says that a stripe has
stalled, and a stripe that is nearly there is repaired without credit. When the late copies come, the sender is muted.

This is the nearest that we have come to the outside check's case. Excusing what each such answer asks for would let a thief ask for any amount. The
better fix is that the sender waits longer after each repair that gains nothing. That may slow mail under jammers, and has not been built or measured.

These did not reproduce it, on 1 Gbit/s links of unknown rate, with 40 MiB at the recipient and messages of up to 8 MiB:

- half the relays killed mid-transfer, with and without a restore of the recipient, from one sender and from three;
- 10 to 60 relays paused for 2 to 4 s, or 12 that deliver late;
- mail keyed on the relays that were left, with the recipient then restarted or paused.

Not tried: slow decoding, and mail that a mailbox delivers while its shares are on their way.

## Earlier runs

| commit | seeds | over the isolation bound | not settled in time | other breaches |
| --- | --- | --- | --- | --- |
| `43a22da` | 1000000..1100000 | 42 | 5 | 8 |
| `3b11afe` | 2000000..2020000 | 10 | 0 | 0 |
| `ba85eeb`, less a few commits that it was rebased on | 3000000..3020000 | 10 | 1 | 0 |

Of the eight others, four messages were given up as `stranded` without cause, two failovers warned of a rollback, and two faults were in mailboxes. All were fixed.
