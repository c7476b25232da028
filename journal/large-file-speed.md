# A large file on a fast path

**Decision.** Freed large buffers are used again, an office hires up to three threads while pieces pass, and an upload reads its next piece while the last is stored.

## The problem

1 GiB took 17 s on loopback, and a synced copy 0.6 s: 3.1 s to be accepted, 11.5 s to become readable, and 2.3 s to be read into a file. That is
`bench/scripts/time_file.py` at `5324dbd4`, with 120 relays on four cores of an AMD EPYC (Zen 5). The three stages cannot overlap, since a file is accepted whole and shown whole.

The sender's main thread ran for 10.4 s of the 11.5, and the recipient's for 8.9. About 8 of the 35 s of CPU in all went on page faults and on clearing pages: the default budget has glibc map each buffer
over 640 KB afresh, and a piece passes through about ten.

## The roofline

Seconds of CPU for 1 GiB, from the profile. The relays' parts and the sockets' are estimates. Shares are about 1.6 times the file, and keys half.

| work that the rules fix | sender | relays | recipient |
| --- | --- | --- | --- |
| Key from the kernel's generator (R1) | 1.4 | | |
| Coding | 0.6 | | 1.4 |
| Digest, signature's hash and commitment | 0.6 | | 0.5 |
| Tags (R3), and TLS under AES-GCM-SIV | 1.1 | about 2 | 1.0 |
| Sockets | 1 | about 3 | 0.6 |
| Encrypting, parity and the page cache, in and out | 2 | | 1.5 |

That is about 17 s of CPU, or 2.8 s on six cores if all overlapped, and 0.6 s each for the upload and the read, which the disk and one socket bind. So 5 s needs nearly all of the cores all of the time.

The memory budget forbids that. A quarter of the default 40 MB is for sending, and one piece's shares take 7. So a piece's split, the sync of its key, and half of its sending come one after another.

## What changed

| change | what it gains by itself |
| --- | --- |
| The allocator keeps up to eight freed large buffers, within a quarter of the budget, for 0.1 to 0.2 s. A new one is resized from the nearest. | The offices' CPU falls from 26 to 31 s to 18 to 21. The next and the fourth change were in that build too, and save no CPU. |
| A job of 3 MiB or more starts up to three threads, which end a second after the last. | No CPU. Splitting and joining leave the main threads, and the key is drawn on three cores. With the first change, the sender's main thread runs 4.1 s and not 10.4, and the recipient's 3.0 and not 8.9. |
| A sender that waits for a piece's memory sheds its sent shares at once. | Up to 20 ms a piece, which is the pause between the office's own calls to shed. From reading the code, and not measured apart. |
| An upload reads its next piece while the last is stored. | The read's part of each piece's time. Not measured apart. |
| A large body keeps a little padding. | One copy of each piece at the recipient. Not measured apart. |

**The target of 5 s is missed.** [A quiet machine](where-the-time-goes.md#files-channels-and-backlogs) later took 10 to 13 s. With a load of 80 to 120 on 32 cores, the last build took 14.4 s in one run, earlier ones 17 to 20, and the old one 27.
CPU in all, with the relays', fell from 34 s to 23. The sender's resident size grew by 39 MB and the recipient's by 27, against about 30 and 20 before. `overloaded_office_passes_memory`, with a budget of 16 MB,
grows by 26 to 33 MB and grew by 22 to 28.

## Within the budget

At first the kept buffers and the overlapping jobs came on top of `memory_mb`, and the guide's headroom was raised to allow for them. That is a weaker limit, so an independent tester (a model) put it back.
The driver now lends the allocator, at each turn, only what mail leaves of the budget. Hired threads take jobs only while three times the largest is idle.

| debug build, on a busy machine | before the changes | on top of the budget | within it |
| --- | --- | --- | --- |
| Growth in `overloaded_office_passes_memory`, MB, 15 runs | 20 to 30, median 26 | 23 to 35, median 31 | 21 to 38, median 28 |
| The offices' CPU for 1 GiB, in one run | | 19.6 s | 19.3 s |

By reading: `ZeroAlloc` wipes a block before it is kept, and resizes by copying, so no secret stays in one. A pool that cannot start leaves the jobs to the driver, and a panic in a job ends the process, as in a hub.

## Members

They have neither of the first two changes. With both, `overloaded_member_passes_memory` saw a member grow by 57 MB, past its budget of 40. Only buffers from 1.5 MiB are kept, so that smaller mail takes what it took.

## Not chosen

- **A higher threshold for mapping.** One call, but it is [what stretched the heap](member-memory.md).
- **Lending the idle receiving memory to the sender.** Two pieces would then overlap fully. But the sender's resident size already grows by nearly the whole budget, with the upload's buffers and the keys.
- **Keying pieces during the upload.** A ledger is final and a plan should be fresh, and nothing may leave before the file is accepted.
- **Jobs on the thread that loads.** It needs no thread, but a note's load would wait behind them, and one thread draws a piece's key in 5 ms.

## A wrong guess

The read seemed to take 2.3 s of the office's time. Most of it was `curl` writing the file, so the benchmark now times a read that keeps nothing, and checks a second one.
