# Two members carry too little after the third dies

**Found by.** The project's own measurements.

**How it showed.** Under a heavy load the other two carried 42 to 64% of it, and `accepted` waited up to 17 s.

**Cause.** Not known. [The measurements](../members-overload.md) have a guess.

**Does all mail arrive?** Yes: 63,256 of 63,256, with no breach and with that member still dead. The longest waited 25 s for `accepted`, and 50 s in all.
The workload was `variants.py hub-part --seed 9103 --offices 200 --relays 120 --load 200 --links 30 --members 3 --seconds 30 --kill-member 1`.
It ran once, on real processes of 5cc2cd1b, on 8 cores of a busy machine, with `splitmesh-lab run --drain-s 600`.

**Status.** Slow, and no hang. It was not tuned, and has no test, since none times speed.
