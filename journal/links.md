# How links are driven

**Decision.** One thread a node runs `mio` and rustls's unbuffered API directly (`crates/node/src/net`). A frame costs a
relay one `epoll_wait`, one read and one write, and an idle link holds no buffers. A hub runs the same loop on [several threads](hub-threads.md).

## The problem

A message is about 110 frames through 110 relays, and each relay sees only about 100 frames a second. So a relay wakes
for one frame at a time, with cold caches. Prototypes on `tokio` and `tokio-rustls` spent 88 µs a frame in the relay and
42 µs in the two offices, which at the mission's rate is 8 cores and more than the whole budget of 10 ms a message. The
aim was 80 µs for all three.

## What the loop does

| choice | why |
| --- | --- |
| Edge-triggered, registered once for both directions | No `epoll_ctl` after a socket is opened. |
| A read that leaves room in its buffer is the last | No read just to get `EAGAIN`. A hang-up is flagged apart, so it is not missed. |
| Buffers are shared by all links; a link allocates only for a partial record, a partial frame or unsent bytes | A relay grew by 0.9 MB from 30 to 300 offices, or 3.4 KB each, roster included. |
| Links take turns, one read of 64 KiB each, and a turn stops reading after 256 KiB | A flood cannot starve other links, output or timers. |
| `TCP_NOTSENT_LOWAT` of 32 KiB, and pressure at 64 KiB | Backlog waits in the protocol's fair queue. Unlike `SO_SNDBUF`, this does not cap bytes in flight on a long path. |
| The TLS session starts after TCP connects | A dial to a dead relay generates no keys. |
| TLS is given a fixed date | Raw keys do not expire, and a clock before 1970 would fail every handshake. |

## Measurements

`cargo run --release -p splitmesh-lab --example frames` runs 120 real relays and 100 bare offices, each a process, with
100 frames of 400 bytes a second through each relay. The machine was a 32-core Zen 5 virtual machine, busy with other work.
Runs of one binary ranged from 91 to 126 µs. Variants that run **at the same time** agree to about 2%, so the comparisons
below were made that way unless they say otherwise.

| `158f9c5` or just after, three runs | relay | both offices | whole frame |
| --- | --- | --- | --- |
| µs of CPU | 59.4, 62.7, 65.8 | 31.4, 28.8, 33.4 | 91, 92, 99 |

**The aim of 80 µs was missed by 14 to 24%.** In a profile, 70% of the time is in the kernel, and half of that is waking
and switching tasks (`_raw_spin_unlock_irqrestore` 20%, `finish_task_switch` 15%). No function of ours is over 2%, and all
of them run cold. Size hardly matters: 400, 4,000 and 16,000 bytes cost 94, 106 and 121 µs. Warmth does: at 1,000 frames a
second a relay needs 46 µs. So what remains to gain is in sending fewer frames.

| tried | µs a frame, without and with | verdict |
| --- | --- | --- |
| Offices gather bursts ([write-batching.md](write-batching.md)) | 108.7, 99.2 and 97.9, 91.5 | Kept. |
| Fat LTO with one codegen unit | 88.3, 86.2 and 96.0, 94.7 | 2%, and 1.2 MB less a process. Kept later, when it gave 5% [at full size](cpu.md). |
| `SCHED_BATCH` | 88.3, 81.4 and 96.0, 90.7 | Left out at first, on the wrong guess that gathering gains the same. Relays [now use it](cpu.md). |
| Huge pages for the heap | 92.3, 92.1 and 96.3, 96.7 | No gain, and 2 MB more. |
| `mimalloc` | 90.8, 93.5 and, at 2,000 bytes, 100.2, 99.7 | No gain, although `malloc` and `free` are 4% of the profile. |
| CUBIC for BBR, one run after the other | 118.0, 118.1 and 118.3, 112.7 | A tie. The system's default stays. |

The wrong guess was that page-table walks and the allocator could be bought off separately: neither moved. Taking the keys
out of rustls and writing the record layer here saves a relay 7%, and was left out. [cpu.md](cpu.md) has that, and the
whole mission's breakdown.

## Starting

Starting 120 relays with 100 links each took 10.9 CPU seconds, and a profile of the start showed 40% of it in aws-lc's
CPU-jitter entropy source. `.cargo/config.toml` now builds aws-lc to seed from the operating system, which the shares' keys
rely on anyway. The same start takes 4.5 seconds, or 375 µs a link with the process's own start included.
