# A crowd of small senders makes a hub read less than it can

**Found by.** The project's own measurements.

**How it showed.** A hub on one core that holds 1,000 notes a second read 364 when 3,000 senders offered 2,000.

**Cause.** It spends its time on shares whose fellows are seconds behind. [The attempts](../busy-hub.md) have more.

**Does all mail arrive?** Yes, with 600 senders: 96,370 of 96,370, with no breach, and the longest waited 25 s. It was not repeated with 3,000.
The workload was `variants.py fan-in --seed 9102 --offices 601 --relays 120 --seconds 24 --mbit-s 1000 --bytes 4096 --rate=4000`, with `--no-shaping --one-core hq`.
It ran once, on real processes of 5cc2cd1b, on 8 cores of a busy machine, with `splitmesh-lab run --drain-s 600`.

**Status.** Slow, and no hang. It was not tuned, and has no test, since none times speed.
