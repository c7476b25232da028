# A hub that falls behind collapses

**Found by.** The project's own measurements.

**How it showed.** At ten times the mission's load, four runs read about 20,000 of 36,500 messages in their time. Nobody had waited for the rest.

**Cause.** Grants follow the link and not the processor, so senders resend. [The attempts](../busy-hub.md) have more.

**Does all mail arrive?** Yes: 37,192 of 37,192, with no breach, and the longest waited 34 s. The hub had one core, and took 479 MB.
The workload was `variants.py hub-part --seed 9101 --offices 300 --relays 120 --load 100 --links 30 --seconds 24`, with `--one-core hq`.
It ran once, on real processes of 5cc2cd1b, on 8 cores of a busy machine, with `splitmesh-lab run --drain-s 600`.

**Status.** Slow, and no hang. It was not tuned, and has no test, since none times speed.
