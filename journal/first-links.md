# Sending on the first links, or waiting for all

**Decision.** Once linking has taken 1.5 s and there are about 64 links, control frames and messages up to 64 KiB go.
Larger ones wait for the rest.

## The problem

A start is 240 handshakes of 1.8 KB each way, which is 10 s of a 384 kbit/s link. An office that is switched on to send
one note sent nothing until they were done.

## Both ways

`real-links/real_links.py thin-start`: 384 kbit/s, 150 ms, no declared rates, and 4 KB handed over at the start. Real
packets, on a busy machine. The waiting build had `usable_after` set to 150 s.

| | seconds from the start until it is read | KB of shares |
| --- | --- | --- |
| `8fc8050`, one run | 13.0 | |
| wait for all links | 12.9, 13.2, 13.0 | 13.2, 13.2, 13.2 |
| **send on the first** | 7.6, 7.2, 7.6 | 13.1, 13.4, 13.2 |

We expected the early plan to cost more. It does not, since headers already push a 4 KB message to about 70 lanes. A
2 MB message would cost over twice its size on those, against 1.3 times on 240, which is 35 s more on this link to save 6.

Sending early is no use behind a queue of handshakes. Dials used to treble with each round trip; now they run at most
half a second ahead of the uplink.

## What failed

The first version looked only at the sender's links. A *recipient* that was still linking sent a report of 64 links, and
a settled sender keyed 1 MB on 71. A report now says when it is partial.
