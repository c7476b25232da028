# First contact

## The problem

A third of the messages in a five-minute mission are the first between their pair (54,562 of 167,277 on seed 1). A ledger is
final, so keying for a recipient that reaches only some operators strands the message. Asking first costs a round trip.

## Measured

All figures are simulated (`splitmesh-lab sim --seed 1`) at `6760d65`, which holds the rival designs behind `TRY_*`
environment variables, on `mission.py --seed 21 --offices 600 --seconds 200`: 22,270 messages, with a floor of 79 ms at p50
and 1,153 ms at p99. Every message was read, with no breach. Each is one run, and the same seed replays it exactly.

| design | p50 ms | p99 ms | p99 / floor | uplink bytes |
| --- | --- | --- | --- | --- |
| a round trip before keying (`--unknown-reach`) | 177 | 1,832 | 1.59 | 1.657 |
| the first wave beside the opening (chosen where a card allows it) | 155 | 1,685 | 1.46 | 1.659 |

Both are on main. The card decides, and the round trip is what an office gets until its card says which operators it reaches.

## How the sender can know without asking

| option | verdict |
| --- | --- |
| Assume all operators, and repair over cross-operator lanes | Impossible. If all `z+k` shares must squeeze through two operators, one sees half, and `z` would have to be `52+k`. |
| Assume, and share afresh if stranded | Safe in theory, but it breaks the rule that a message is shared once, and the taps could no longer check promise 3 by counting. |
| Ask a nearby relay who is linked to it | Saves half the trip at best and none for a satellite sender. A jammer could lie. |
| Gossip every office's presence | Traffic to each office grows with the network. |
| Write it in the enrolment, and leave it | It goes stale the day that a country blocks two more operators. |
| **Write it in the enrolment, and let the office sign corrections** | Chosen. |

A correction goes to every office, so an operator's outage must not cause 3,000 of them. A plan made on a card therefore has to
survive the loss of any one operator, and an office corrects its card only when it has lost two.

## The handshake did not go away

The first idea was to release a first message as soon as it decodes. [runs.md](runs.md) has the sequence that makes that
wrong. So the challenge runs beside the shares. It needs three one-way trips, but on the two fastest lanes, while the
message needs nearly its slowest, and for a large message it hides behind the uplink entirely.

[An early offer](early-offer.md) has since taken the challenge off most first messages' path.

## What it costs

A first message to an office that turns out to be offline has been keyed, so it can become `overdue` where it would otherwise
simply fail, and up to 384 KiB is sent in vain, once. If the recipient has lost two operators in the last 30 seconds, or
loses them while it is offline, that message can be stranded; it then fails visibly. A report of ten minutes ago has the
same window.
