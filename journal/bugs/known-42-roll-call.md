# A roll call holds up all of a hub's mail

**Found by.** The project's own measurements.

**How it showed.** Thousands of offices sent a hub 200 KB within a second, and all its mail waited 13 to 16 s.

**Cause.** First windows arrive interleaved. [The attempts](../roll-call.md) have more.

**Does all mail arrive?** Yes, with the same 600 MB from 800 offices: 3,711 of 3,711, with no breach, and the longest waited 20 s.
The workload was `variants.py roll-call --seed 4131 --offices 800 --relays 120 --seconds 20 --bytes 768000`.
It ran once, on real processes of 5cc2cd1b, on 8 cores of a busy machine, with `splitmesh-lab run --drain-s 600`.

**Status.** Slow, and no hang. It was not tuned, and has no test, since none times speed.
