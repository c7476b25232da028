# Where a message's CPU goes

**Decision.** Relays run under `SCHED_BATCH`, long sleeps use a timer that stays set, and releases are built with fat LTO ([later thin](release-profile.md)). Traffic is not
concentrated, relays do not pause, and rustls keeps the record layer. **The target of 10 ms is missed.** On these machines the kernel alone
takes about that.

## Method

The full mission (3,000 offices, 600 relays, `--no-shaping`) ran on 32-core AMD EPYC virtual machines that ran nothing else. `c91da33` has
the switches. Its `exp/drive.py` changes them every 4 or 5 seconds within one run, and reads each thread's time and context switches
from `schedstat`. "Machine" is all busy time in `/proc/stat`, which adds the lab's clients and the kernel's own threads and timers.

Like windows differ by about 4%. For finer comparisons, half of the relays ran a variant, and their time for each wake-up was set against the
other half's. With no difference between them, the halves agree to 1%.

**A fresh machine's first half minute reads up to 20% high.** One commit gave 24.1 ms in its first run and 19.6 in its second. Clearing new
pages stands out in the early profile, so the likely cause is the host backing memory as it is first touched. Only later figures compare.

## The breakdown

Milliseconds a message at `f2fa07f`, on seed 7002, from a profile of all processes in a window that cost 20.0.

| thread | kernel | TLS | the lab's shaper and tap | the rest | all | context switches |
| --- | --- | --- | --- | --- | --- | --- |
| relay | 4.9 | 1.1 | 0.7 | 2.1 | 8.8 | 135 |
| field office, links and protocol | 3.1 | 0.4 | 0.1 | 1.4 | 4.9 | 23 |
| hub, links and protocol | 1.3 | 0.3 | 0.0 | 0.5 | 2.1 | 10 |
| store | 2.1 | | | 0.7 | 2.8 | 40 |
| HTTP | 0.7 | | | 0.4 | 1.1 | 8 |
| hubs' workers | 0.1 | | | 0.2 | 0.3 | 2 |
| all | 12.3 | 1.8 | 0.8 | 5.2 | 20.0 | 218 |

| for each message | count |
| --- | --- |
| shares | 100.6 |
| second hops | 0.9 |
| talks, counted once for each lane | 6.0 |
| pings, with those that time the sites for two minutes after a start | 5.0 |
| TCP segments with data, and without | 234 and 210 |
| interrupts between processors | 67 |

The planner's own code is 0.1 ms. With the shaper and tap taken out, a relay's wake-up cost 70 to 72 µs where it had cost 74 to 77, in
another run. They stay in the figure, since the checker needs them.

Two things stand out. A relay is switched out 135 times for 113 frames, so about 20 times it is pushed aside by a process that has just
woken. And no function is slow. The costliest of ours are the first that run after a sleep or a system call: the loop itself, `malloc`, and the C
library's `epoll_wait`. That is what cold caches and TLBs would look like, but these machines have no hardware counters to prove it.

## What was tried

On seed 7002, where plain windows cost 22.0 (the first), 20.2, 20.0 and 19.7 ms:

| variant | nodes, ms | machine, ms | verdict |
| --- | --- | --- | --- |
| none, in the last window | 19.7 | 21.6 | |
| **`SCHED_BATCH` for relays** | 17.8 | 19.6 | Kept. Relays' switches fall to 117, and interrupts between processors by half. |
| `SCHED_BATCH` for all threads | 17.4 | 19.1 | [Not for offices](#scheduling). |
| Reno for BBR | 19.9 | 21.6 | No gain. |
| `TCP_QUICKACK` off before each read | 19.4 | 21.1 | No gain. A link's next frame is seconds away, so each ACK still goes alone. |
| One lot for all senders, so that they prefer the same relays | 19.0 | 20.9 | No gain beyond the noise. |
| That, and relays pause 1 ms or 3 ms in a burst | 19.2, 19.6 | 20.8, 21.3 | No gain. |
| A frame priced at 6 ms, not 1.5 | 16.3 | 18.1 | A quarter fewer frames, but [more bytes](width.md), which rank higher. |
| Static, at a fixed address, with fat LTO (own run) | 20.0, 18.9 | 21.6, 21.6 | No clear gain over 19.1, and it gives up address randomisation. |
| That, with the code on huge pages | 22.0, 22.1 | 23.4, 24.0 | Worse. Why is not known. |

On seed 7004, with `SCHED_BATCH` for all threads, and half of the nodes on the record layer below:

| variant | nodes, ms | machine, ms | relays, ms | verdict |
| --- | --- | --- | --- | --- |
| none | 19.5, 18.4, 17.9 | 21.1, 20.0, 19.5 | 8.4, 8.2, 8.1 | |
| **A timer that stays set** | 17.7, 18.1 | 19.1, 19.6 | 7.8, 7.8 | Kept: 4% of relays' time. |
| Relays pinned to 32 or 16 processors | 18.1, 17.0 | 19.0, 18.1 | 7.8, 7.3 | A pinned relay cannot leave a busy processor. |
| Offices pause 3 ms in a burst, not 0.5 | 17.1 | 18.5 | 7.8 | It adds to every wait. |
| One lot for all senders | 16.4 | 17.6 | 7.3 | The window had 7% fewer segments, and each cost the same. |
| That, and relays pause 20 ms in a burst | 16.1 | 17.1 | 5.6 | Offices lose 1.1 ms of the gain, since their shares come scattered. |

By halves:

| variant | µs a relay's wake-up, without and with | verdict |
| --- | --- | --- |
| **Fat LTO with one codegen unit** | 72.6, 71.9 and 68.7, 68.2 | Kept: 5%. A release build takes about twice as long. Tests do not use that profile. |
| Our own record layer on rustls's keys | 76.1, 74.5 and 70.6, 69.1 | 7%, or about 0.6 ms a message in relays. That does not pay for owning nonces, key updates and alerts. |

`io_uring` was not built. Containers commonly refuse it, so it would need a second path. It would save system calls, and the cost is in the
TCP work and the wake-up behind each.

### Why concentrating fails

The guess was that a relay with more frames stays warm, and handles several in one wake-up. One lot for all took the effective number of relays,
`(Σ time)² / Σ time²`, from 428 to only 307, because each site has its own 240 links and near relays are preferred. That is about 200 frames a second
each, so a pause must be 5 ms to gather one more. Even 20 ms, which p50 cannot afford, left 16 ms. No choice can go below the 100 relays that
one message needs.

### Scheduling

With the policy on all threads, a shaped mission of 17 s gave p50 190 ms against 192, p99 1,569 against 1,568, and 25.6 ms of CPU against 28.6.
But for one pair at 556 a second, p99 was 31.7, 33.9 and 57.2 ms against 45.6, 31.4 and 32.8, and on a busy machine 89.8, 47.8 and 48.5 against 37.1, 49.5
and 43.5. That may be noise. Still, a message waits on several of an office's threads in turn, and relays alone give most of the gain.

Both this gain and the timer's come from many nodes sharing a machine. A relay with a machine to itself has nobody to push aside.

## The result

The two commits ran in turn on 22 s of seeds 7041 and 7042. The later one has every other change made between them too, such as a hub's link threads.

| | `f2fa07f` | `f7da485` |
| --- | --- | --- |
| CPU a message, ms, as the lab reports it | 21.8, 21.5 | 19.3, 19.4 |
| machine, ms | 23.1, 23.0 | 20.8, 20.6 |
| relays, ms | 10.0, 9.7 | 8.4, 8.3 |
| one pair at 556 a second (seeds 7051 and 7052): p99, ms | 51.7, 53.2 | 34.5, 32.6 |
| its CPU a message, ms | 7.96, 7.83 | 10.1, 9.87 |

The machine's first run, of `f2fa07f`, gave 27.4 ms with much time stolen by the host, and is left out. One pair's CPU rose, and had already been 9.5 to 10.9 ms
at `58fac76`, before the choices above. With almost no traffic, the network takes 0.7 of a core just after a start, which is 1.3 ms of each message at the mission's rate.

## The floor

In a profile without the lab's rig and with `SCHED_BATCH`, which cost 17.6 ms:

| in the kernel | ms |
| --- | --- |
| link threads: for each of 113 frames, two writes, two reads, two ACKs and a relay's sleep and wake-up | 8.4 |
| the store: writing and syncing | 1.6 |
| HTTP | 0.4 |
| all | 10.4 |

So code that cost nothing would just miss the target here. The kernel would run a little warmer beside such code, but the cipher, the sharing and the
tags cannot go. A share costs about 0.11 ms in all, so today's code would need about a third as many. That is the narrowest safe plan, whose 36 shares
are each as long as the message. What would reach it is frames that meet at a relay: with 120 relays and 2,100 messages a second, a message costs 3.6 ms.

## Another look, with protocol 2's frames

The target had become 14 ms. A profile of `mission.py --seed 31 --offices 100 --relays 240 --seconds 20 --load 3 --churn 0`, unshaped, without LTO and on a shared machine,
was as flat as before. Of a relay's 10.3 ms a message, 4.1 were the kernel's, no function of ours had over 0.3, and CBOR's parsing had about 0.15.

The `frames` example then tested the guess about cold caches. Each pair ran at the same time, twice, with 40 offices and 60 relays:

| variant | µs a frame at a relay | without it |
| --- | --- | --- |
| the heap on huge pages (`glibc.malloc.hugetlb=1`) | 101, 106 | 102, 99 |
| all nodes on two processors | 79, 81, at three times the wait | 97, 105 |
| 4 relays at 20,000 frames a second each (one run) | 17 | |

So the same code costs a sixth as much when it stays warm, and the data's TLB misses are not the cause. Nothing was changed in the relay's loop. What is left to gain is
fewer frames for each message, which trains and key ahead provide.
