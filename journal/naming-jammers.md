# Naming a jammer, and banning it

## The problem

A dropper and a holder showed nowhere, and an alterer only as its operator. An independent tester (a model) ran 20 droppers: mail stalled while `doctor` said that all relays answer.

Nobody had the facts. A sender knows which relay got each share, but an ack lists shares only for a stripe that lacks some. A recipient sees what came, but not the lane of a share that did not,
nor whether it was ever sent. And each fault in mail has other suspects: the sender, either office's link, and the lane's other relay.

## Options

Only the last was built. The costs of the others are arithmetic.

| option | cost | why not, or why |
| --- | --- | --- |
| Compare how many shares each relay brings | None | Plans favour near relays, so a far one looks like a dropper. |
| Each share names the next one's lane | 3 to 6 B on frames of about 250 | 1 to 2% of small mail, always. Done only for samples, it tells a relay when to behave. |
| Count every share by sender and lane, and compare totals | 3,000 × 240 counters at a hub, and a cache miss for each share | It gives no lateness. |
| Report each fault with its sender, and let the observer look for independent pairs | Names in reports | Most mail has headquarters at one end, so no two pairs are independent. |
| Echoes to every relay, always | 240 × 700 B in each five minutes: 4.5 kbit/s | An idle office has 1 kbit/s. |
| **Samples raise a doubt, and echoes settle it** | A waybill in 10 s while sending. Trials only on doubt, within 1% of the link. | Chosen. An echo has no other office and no other relay, and the pong behind it clears the link. |

Both ends must sample the same transfer with no word beforehand, and at very different rates. Each keeps the lowest ranks under a keyed hash: a hub's 32 lowest among thousands are nearly all
their own senders' lowest too. For each share a hub then pays one multiplicative hash, one write to a table of 8 KiB, and a look-up among 32. For each transfer it pays one tag. That was not timed.

A replay cannot be counted from mail, since an honest repair sends the same bytes on the same lane. So a repeated share only raises a doubt, and a repeated echo is the proof.

A relay can tell an echo from a share, so echoes alone would catch only careless jammers. Mail therefore convicts too, slowly: it must hold with any one sender left out, for two minutes, and on a link
whose trials were answered. Lateness is left out of that, because a lossy link makes shares late. A jammer that spares echoes and picks on one sender looks exactly like that sender lying.

## Figures

In the simulator, with 72 relays, one message in 5 s, and an observer that has no mail of its own (`crates/lab/tests/sim/jammers.rs`):

| case | all named after |
| --- | --- |
| The six kinds at once, 11 seeds | 60 to 90 s. In the first seed: alter 5 s, forge 20 s, replay 25 s, and the other three 75 s. |
| Dropping or altering a third, on 384 kbit/s with 300 ms | 95 s |
| 20 droppers of 120 | 70 s |
| A dropper that spares echoes, with three offices writing to each other, 11 seeds | 225 to 275 s |

No honest relay was a suspect in these, nor with blocked operators, cuts, pauses, a full downlink or a lying office.

On real processes, once each, with 120 relays, a message in 2 s, a debug build and a very busy machine: an observer of three members named the six kinds in 18 to 109 s, and a plain one named 20 droppers
in 44 s. No other relay had a count. `doctor` failed at both sender and recipient with the 20, and passed at the sender once they were banned.

Three older tests objected. The table of fingerprints stayed allocated in a quiet office, so it is now freed after ten minutes. And the expected failure of
`a_backlog_on_a_link_that_drops_for_a_second_loses_little_more_than_that` vanished at its four moments of cutting, though nothing had fixed it. It shows at one of four more.
Trials also went on through an outage that left no safe plan, and one message of `mail_that_had_too_few_relays_moves_within_five_seconds_of_their_return` then missed its limit, by under 250 ms.
It passed with nothing sent, and with nothing sent while there is no plan, which is now the rule. How the trials delayed it was not traced.

## The ban

Vacating the slot would have been the least code. But it changes the voters, so a thief of the delegate's key could shape a quorum. A ban is instead one signed list that only offices' choice of links reads.
Relays, votes and editions ignore it, so no argument about quorums changes. The price is that a banned relay still votes.

The limit is applied where the list is read, not where it is accepted. The fleet changes under a list, and a roster must not depend on the order of its updates. A limit of six, as for jammers, would not
have covered the 20 droppers that began this. The list ends with the delegate's key, as an attestation does, so that a rotation needs no pin for it. A routine rotation loses the bans too.

## What is left

- The limit protects an office that reaches every operator. One that reaches only a few can lose its safe plan. The same thief could revoke it.
- A relay's version is known only from the link's protocol. A field in each pong would cost idle bytes.
- An observer keeps findings in memory. After its restart they are back within four minutes.
- Nothing was run with 3,000 offices, so one more witness for each 200 is a guess.
