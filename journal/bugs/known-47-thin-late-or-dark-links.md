# Mail stalls on thin, late or blacked-out links

**Found by.** The project's own measurements.

**How it showed.** Mail waited behind a crowd's first windows, over two late operators, and after a blackout.

**Cause.** Senders send up to 384 KiB unasked, a ledger is never extended, and TCP backs off.

**Does all mail arrive?** Yes. Each of these ran once, on real processes of 5cc2cd1b.

| case | run | result |
| --- | --- | --- |
| 100 offices first write to 1 Mbit/s | `variants.py fan-in --seed 9104 --offices 101 --relays 120 --seconds 2 --mbit-s 1 --bytes 40000 --rate=100` | 224 of 224. The longest waited 165 s, where the link alone needs 70. |
| Five cuts, of two operators among others | `variants.py partitions --seed 9105 --offices 40 --relays 120 --seconds 130` | 946 of 946. The longest waited 17 s. |
| A blackout of 10 s in the middle of a file | `real_links.py blackout` | It was readable 1.4 s after the end. |

A blackout behind a proxy was not run. Wide seed 9182687 still passes its bound, at 41 s, and the explorer stops there.

**Status.** Slow, and no hang. It was not tuned, and has no test, since none times speed.
