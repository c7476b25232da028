# Sending at once, or batching

**Decision.** Nothing waits to be written: all that one turn of the loop has for a link goes out at its end, in one TLS
record and one write. Relays take a turn as soon as anything arrives. Offices, during a burst only, start their turns at
least 500 µs apart (`net/gathering.rs`). The one exception came later: the links of a very busy office are [spaced](spacing.md).

## The problem

A frame costs 90 to 110 µs from office to office, mostly in wake-ups ([links.md](links.md)). Batching is the usual cure. But
a message's shares all go to different relays, and a relay's next frame is for a different office. At 100 frames a second
over 1,200 links, two frames for one link almost never meet. What can be shared is the wake-up, not the write.

## Relays

`frames --relay-batch-us N` makes a relay sleep out N µs after each turn that had input, so that it reads and writes in
batches. The variants of each group ran at the same time, on a busy 32-core Zen 5 virtual machine, at `289a8ee`.

| frames a second a relay | batch | relay, µs | its wake-ups | offices, µs | total, µs | median wait, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | **none** | 71.3 | 0.96 | 35.6 | 107 | 2.4 |
| 100 | 2 ms | 87.0 | 1.66 | 34.2 | 121 | 2.4 |
| 100 | 10 ms | 71.7 | 0.95 | 28.0 | 100 | 4.7 |
| 1,000 | **none** | 45.7 | 0.87 | 35.8 | 82 | 0.4 |
| 1,000 | 2 ms | 42.2 | 0.50 | 25.7 | 68 | 1.3 |
| 1,000 | 10 ms | 33.7 | 0.10 | 31.2 | 65 | 5.5 |

At the mission's rate a short batch costs more than none, because the sleep usually ends with nothing to read and is a
wake-up of its own. A long one saves 7%, and can add 10 ms at each relay. At ten times the rate, 2 ms saves 17%. That is
left unused: such a relay needs under 5% of a core, and one that is really busy batches by itself, since frames pile up
while it works. Steering all senders to the same relays, so that a pause gathers more, [does not help](cpu.md#why-concentrating-fails).

## Offices

A recipient is different: it gets a hundred frames within milliseconds, and woke for every second or third. Each of those
wake-ups also costs the relay whose write causes it. So after a turn that read from several links, or that came right
after another, an office pauses until the period is over. It never pauses past a timer or with input left to read, and a
lone frame causes no pause.

`frames --office-batch-us N`, two runs at `158f9c5`:

| period | offices' wake-ups a frame | relay, µs | offices, µs | median wait, ms |
| --- | --- | --- | --- | --- |
| none | 0.39, 0.31 | 73.1, 66.5 | 35.6, 31.4 | 2.2, 3.4 |
| **500 µs** | 0.08, 0.10 | 65.8, 62.7 | 33.4, 28.8 | 2.4, 3.4 |
| 2 ms | 0.05, 0.06 | 65.9, 61.9 | 32.4, 27.2 | 2.8, 4.7 |

With whole offices, on `mission.py --seed 13 --offices 100 --relays 240 --seconds 20 --load 3 --churn 0`:

| period | CPU a message, ms, `--no-shaping` | its p50, ms | CPU a message, ms, shaped |
| --- | --- | --- | --- |
| none | 19.1 | 13.7 | 29.4 |
| **500 µs** | 18.3 | 14.6 | 29.3 |
| 1.5 ms | 18.0 | 15.7 | 28.4 |

500 µs takes most of the gain for under a millisecond. Under shaping it gains nothing, because the shaper's timers already
fire on a grid of 500 µs.
