# Mail waits past the outside check's bound while faults follow each other

**Found by.** The outside check, seed 9302 with `--members --member-count 5 --large`, before 0.4.0: one bulk message waited 39 s, and the bound is 30.

**How it showed.** Three more runs for 0.5.0, on 32 cores under a load of 50 to 170, had longest waits of 79, 98 and 66 s. Every other promise held, and all mail arrived.

**Cause.** A queue at the senders, and not members. In the run of 98 s, all 340 late messages came from two plain offices, to members and plain offices alike. One of them never restarted. It was offered 4 MiB a second and sent 2.3.
The longest wait was a bulk message of 8 MiB, which read `queued` until normal mail had drained, and its channel waited behind it. With the default `memory_mb`, a sender has room for the shares of one such message at a time,
and a fault at its recipient holds that room.

Two runs side by side, one of each, bear that out:

| `memory_mb` | p99 | longest | over 30 s |
| --- | --- | --- | --- |
| 40 | 33.7 s | 65.5 s | 110 |
| 400 | 10.1 s | 27.2 s | 0 |

**Fix.** None: sending more at once would pass `memory_mb`. An office that sends many large messages needs a larger setting.

**Test.** `tests/outside/outside_check.py --seed 9302 --seconds 120 --most-wait-s 30 --drain-s 200 --members --member-count 5 --large`. It is not in CI.

**Cost.** None.

**What we got wrong.** We blamed members' starting a half-received message afresh, and then the sender's restarts.
