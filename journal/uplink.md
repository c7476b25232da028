# The uplink's queue, and the share header

## The problem

An office has 240 sockets and one thin pipe. If it writes as fast as the sockets take, the queue forms where it cannot be
reordered, and receipts and pings wait behind megabytes. So shares are paced to the link's stated rate, 16 ms ahead, and
the office chooses what goes next.

All figures are simulated (`splitmesh-lab sim --seed 1`) at `6760d65`, which holds the rival designs behind `TRY_*`
environment variables, on `mission.py --seed 21 --offices 600 --seconds 200`: 22,270 messages, with a floor of 79 ms at p50
and 1,153 ms at p99. Every message was read, with no breach. Each is one run, and the same seed replays it exactly.

## The order

| order | p50 ms | p99 ms | p99.9 ms | switch |
| --- | --- | --- | --- | --- |
| first come, first served | 155 | 1,741 | 4,391 | `TRY_PATIENCE=0` |
| **shortest first, giving way for at most 4 times its own sending time** | 155 | 1,685 | 4,257 | |
| the same, 32 times | 155 | 1,685 | 4,257 | `TRY_PATIENCE=32` |

The gain is 3%, less than hoped: most of what queues behind a large message is the rest of its burst, bound for the same
recipient, and order forbids those to overtake. A patience of 4 gets all of the gain and cannot starve a large message.

## The header

| share header | p99 ms | uplink bytes | switch |
| --- | --- | --- | --- |
| every field at full width, 40 bytes | 1,703 | 1.682 | `TRY_WIDE_HEADER=1` |
| **variable-length numbers, and no sharing id unless it differs from the run, about 18 bytes** | 1,685 | 1.659 | |

The network, the sender and the recipient are in the tag's key rather than the header. Cutting the 8-byte run id would save another
0.007, but needs state that a recipient lacks at first contact. TLS and TCP/IP cost 76 bytes a frame, four times the header.

## Finding the rate

The rate is a setting. Measuring it needs acknowledgements from relays, a frame for a frame, and frames are the CPU
bottleneck. The guess was that without the setting an office would only be slower, since grants bound what is in flight. That was
wrong: on a thin link it queued more than a minute of shares, its links were closed as stuck, and it began again. So a sender whose asks
queue for seconds now slows to the rate that its recipient reports (`0e3a505`).

That estimate then misfired twice. It stayed low after a shared queue had gone ([grants.md](grants.md)), and it took a partition for a
queue ([many-machines.md](many-machines.md)). It is now dropped when the recipient is crowded, and never goes below an eighth of the declared rates.
