# Seeds of the explorer that pass a bound on waits or resent bytes

**Found by.** The explorer. Each seed below was run with `--trace`. In all of them every message arrived once the faults had ended.

| seeds | breach | cause |
| --- | --- | --- |
| 2906 | 59.9 s against 54.2 | Load. The sender's uplink of 400 kbit/s also carries 200 small messages for another office. On that seed's 16 relays a message of 50 KB takes 800 KB, and gives way to smaller ones for four times its own sending time. It had its grant after half a second, and its first share left 41 s later. |
| 806 | 108.5 s against 53.2 | Load, in the same way at a downlink: 700 KB wait their turn behind 200 small messages, at a rate that was measured as 225 kbit/s. |
| wide 7601359, 7623230 | 1.6 and 1.8 times the first waves were sent | Load. The seeds shrink each relay's queue for a link from 8 MiB to under 512 KiB, which senders at 1 Gbit/s overflow. With `--lift link_queue_bytes` both pass. |
| wide 7502760, 7623298 | 22 s against 7.5, and 21 s against 5.3 | Not load alone. A stolen office floods a downlink of 400 kbit/s, and 22 to 25 s of its frames are queued before it can be muted. That is the open bug of [a thief on a thin link](../wide-failures.md#a-thief-on-400-kbits-304-to-about-90). |
| wide 7625006 | `stranded` without cause | [Fixed in 0.4](../wide-failures.md#new-seeds). |

**Fix.** None for the first four. The explorer's bound gives each peer an equal part of a link, where the office lets short mail go first for a bounded time. Changing that would be
work on speed, and would lengthen the waits of many small messages to shorten one.

**A wrong guess.** That 2906 was the thief too, since it has one. That thief was muted in the third second, and the downlink's queue never reached a second afterwards.
