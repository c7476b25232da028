# One pair at full speed

**Decision.** A hub's workers share the work on one large message, a stream gets its receipts at once, and the API asks
for Reno on loopback. Messages still pass whole from step to step.

## The problem

One pair on 120 relays should reach a p99 of 39 ms at 556 messages a second, and hold 2,100 a second with a p99 under
500 ms. The release missed both.

    workloads/variants.py one-pair W --seed N --relays 120 --offices 3 --seconds 10 --rate R
    splitmesh-lab run W --out OUT --no-shaping --observe 50

The lab sends with `POST /v1/messages` and `/v1/batch`, reads with `GET /v1/inbox` and `/v1/inbox/ID`, and collects with
`DELETE /v1/inbox/ID` and `POST /v1/collect`. No request was added.

## Results

**Both targets are met in 10-second runs on a quiet host, and neither was met on a busy one.** Each table is from a fresh
32-core AMD EPYC virtual machine that ran nothing else, with the commits in turn and a new seed for each round. Every
message was read, with no breach. The newer commits also have [threads for links](hub-threads.md), faster
[commits](store.md) and a larger window, so the gain is not this file's alone.

| p99, ms; seeds 7201 to 7205 | `f2fa07f` | `5fa799f` |
| --- | --- | --- |
| 556 a second | 41.2, 39.7, 39.4, 51.5, 42.1 | **28.7, 31.2, 32.5, 32.1, 31.8** |
| 2,100 a second | 225, 271, 171, 227, 534 | **137, 100, 109, 168, 110** |

The release did better on this machine than its published 48 to 55 and about 1,170. CPU a message rose from 7.0 to 7.8 ms
to 9.7 to 10.3 at 556 a second, and from 3.0 to 4.1 at 2,100. A hub's peak memory at 2,100 rose from 95 to 104 MB to 102 to 125.

The second machine shared a busier host. Its processors waited 51 to 132 s a run for the host's in the first two rounds,
and under 2 s in the third, against about 0.2 s or less for the same runs above.

| p99, ms; seeds 7301 to 7303 | `f2fa07f` | `4697af0` |
| --- | --- | --- |
| 556 a second | 73.8, 55.1, 62.6 | 66.9, 59.1, 75.0 |
| 2,100 a second for 45 s | 29,512, 21,658, 9,061 | 7,880, 7,450, 664 |
| 3,000 a second | 9,402, 12,278, 7,259 | 6,676, 4,164, 2,909 |

The run with a p99 of 75.0 had a p50 of 10.7, which suggests stalls. Their cause was not found. No 45-second run was made
on a quiet host, so 2,100 a second is shown to be held only for 10 s. There is little room above it: at that rate the
sender's store thread is about 70% busy, and its state machine's 65%.

## At 556 a second: the largest messages

All figures from here on are from a machine that was busy with other work, and from builds with timestamps added. Mean ms
for a message over 1.5 MB, in one run of each:

| step | the release | with link threads, and `ecf25e7` |
| --- | --- | --- |
| due, until accepted | 8.4 | 6.5 |
| draw the key and split | 7.2 | 2.6 |
| commit the key | 3.6 | 2.3 |
| send, until enough shares have come | 8.0 | 4.7 |
| join | 5.6 | 2.0 |
| commit the delivery | 4.0 | 3.2 |
| list and fetch | 5.3 | 3.6 |
| all | 42.4 | 25.2 |

The first build had link-time optimisation wholly off, which may flatter the second. The release's own figures for split
and join were 9.3 and 5.9.

**Bands.** Both codes treat columns apart, so each worker takes a band of them, and draws its part of the key from the
operating system. The shares' bytes do not change. Waking the others costs about 0.2 ms: with parts of 128 KiB a split of
300 KB took 427 µs against 173 alone, so a part is at least 256 KiB. The pool is `rayon`'s. Its waking and spinning is
about a third of the workers' time at this rate, or 0.4 ms a message.

A field office has no workers. Its split no longer copies key and body into the shares' buffer, which gained nothing
measurable and at first lost 7 µs a message, because BLAKE3 was given the body at an odd offset. With that fixed,
`cargo bench -p splitmesh-sharing` gave 163 and 196 µs to send a mean message, against 160 and 214 before.

**The lab's reader** asked for the next page only when it had fetched the last, and hashed a body only when all of it had
come. It now does both as it goes (`94910a5`). A wait still ends after the digest, in the inbox's order.

**BBR.** In about half the runs, one fetch of 260 to 420 KB took 23 to 118 ms, and all later messages waited behind it. The
1% beyond the p99 is only 55 messages, or 100 ms of traffic. A toy server in Python showed nothing until its client paused between requests. Then 4 of
14,400 answers stalled under BBR, this kernel's default, and none under Reno. In one of the four the pacing rate was still
13 MB/s. No such fetch was among the slowest messages of three runs after `67d9c39`. An upload uses the client's socket,
which the office cannot set, and one upload was seen to take 40 ms.

## At 2,100 a second: the window

A sender holds a message's shares from before the split until the receipt, which took about 90 ms. One peer could hold 26 MB, and
the stream needs 370 MB of shares a second. Once the window is full, bodies are also read back from the disk, which
adds 10 ms to the loop. One run of each, in this order:

| | p50, ms | p99, ms |
| --- | --- | --- |
| a third of the pool, receipts after 15 ms | 386 | 585 |
| two thirds | 127 | 309 |
| a third, receipts after 3 ms | 114 | 256 |
| both | 83 | 133 |

Both were taken, in narrower forms. A peer gets two thirds only while nobody waits (`e1338a6`). A receipt goes at once only
when 512 KiB have been delivered since the last and more is arriving (`5e34962`), so a lone message still costs one. In the
simulator, 200 messages of 150 KB then take 200 ms and not 552. An earlier trial had found 3 ms receipts a tie, when the
link thread was the limit.

## Headquarters

With 1,079 messages a second in and 413 out among 200 offices (`variants.py hub-part`, with ten times the link rates), the
API's thread was 22% busy. From durable to read took 11 ms at the median and 74 at p99. Two runs with 300 offices, 600
relays and jammers, at about 1,190 in and 435 out, read every message with a p99 of 1.2 and 2.4 s, and at most 373 unread.
Their nodes alone took 24 of the 32 cores. Thousands of peers were not tried.

## Not done

| idea | why not |
| --- | --- |
| Raise glibc's mmap and trim thresholds | The first guess, and wrong. p99 at 556: 43.9, 41.1 and 36.6 against 47.4, 44.4 and 32.2, and the split took as long. |
| Draw keys ahead of time | A restored snapshot of the machine could use the same bytes for another message. |
| `getrandom` through the vDSO | glibc 2.36 does not use it, and calling it here would need `unsafe`. |
| Commit the key while the split runs | At most the split's own time, now under 2 ms, for a second job a message. Not timed. |
| Tag shares in the job | Tags are 17% of the sender's state machine at 2,100 a second. Field offices would pay for tagging the reserve. Not timed, and the next thing to try after the store's thread. |
| More API threads, bodies in the listing, or a cache of delivered bodies | The thread is at most 30% busy, and a median message is listed and fetched in 1 ms. |
