# Members under overload

Three members once held 2,389 messages a second, and on the same machines then fell behind for good at 1,050 ([figures-0.4.md](figures-0.4.md)). Offered more than they could carry, they took 600 MB.
There were three causes, and the plan had foreseen none.

## Reproducing it on one machine

Each member ran in a network namespace of its own, behind a link of 300 Mbit/s each way (`tc tbf`, 40 ms of queue), with `--hosts` and `--clients-beside-members`. There were 300 offices and 120 relays,
and the mission's sizes. The machine had 32 EPYC cores, the members' data lay in memory, and the builds had no link-time optimisation. **Each figure is one run**, with up to four runs on the machine at once.

Below the limit, a member takes in 0.85 to 0.92 bytes for each byte of body, where the plan says 0.88. So the link allows about 440 a second. A ramp read 412 at p90 0.9 s, and 480 at most.
No bytes were being wasted. What was lost under overload was time on the links.

## What each change gains

Offered 810 a second for 40 s. The rate is that of the last 30 s. Steps of 5 s differ by a third, so the first two rows cannot be told apart, nor the last two.

| | read a second | peak MB | from a delivery to its entry, s |
| --- | --- | --- | --- |
| before | 298 | 503 | 2 to 5 |
| a reader waits for the majority once in 256 messages | 330 | 507 | 1 to 5 |
| and grants follow what is stored | 447 | 214 | 0.2 to 0.7 |
| and keys and deliveries pass new mail | 436 | 259 | 0.1 to 0.8 |

With each member on one core and no limit on the links, offered 2,000 a second:

| | read a second | peak MB | unread in the inbox | longest to `accepted`, s |
| --- | --- | --- | --- | --- |
| with the reader's change only | 1,377 | 466 | 5,449, rising | 3.6 |
| with all | 1,305 | 272 | 900 | 1.8 |

So where the processor binds, the limit on grants costs 5% and halves the memory. Before the reader's change, a like run with 1,500 offered on a busier machine read 533, and 746 with the limit.

## A reader got one megabyte for each commit

`GET /v1/inbox/bodies` waited for a majority to match the replica after every batch of 1 MiB. On an idle member that is free. On a busy one some batch is always being applied, so it took a commit's time.
At 40 ms that is 25 MB/s for each of three readers, and with the outbound quarter about 1,040 messages a second. That fits the run that fell behind, though we did not replay it. The slower the commits, the less is read,
whatever room the machines have.

Only the rows need vouching for, since content never changes and is authenticated. So it now waits once for 256 rows, and again if it leaves one out.

The same shape turned up once more on separate machines. After a restart the shards lie elsewhere, and a third of a reader's bodies come from another member. That was one round trip for each MiB, and 13,679 messages lay unread
when the run ended. Batches now double up to 8 MiB while the client is the quicker. Fetching ahead was the other way, but a slow client would then hold memory that has no turn.

## Shares starved the copies

A member granted up to its downlink's declared rate. Shares then filled the link from 120 connections, and another member's copies got one connection's part of it. Their writer saw its commands back up and stopped granting,
though it was the holder that had to. So members took turns at being idle, with seconds of mail in memory.

| signal | verdict |
| --- | --- |
| Bytes that wait for the disk, as before | It stops grants only at a quarter of the memory, and then lets them all go at once. |
| The writer's delay, sent along with each put | As old as the queue that it reports. Not built. |
| **The holder times each put by its writer's clock**, less the least of the last minute or two | Built, as in LEDBAT. The least over 0.15 s is taken, as in CoDel, so that one large blob or a failover is no signal. A delay that only some writers have is theirs. |

The limit is a multiple of what is arriving, since nothing else is known of the link. Three were tried on a machine that was itself short of processors:

| multiple, at a delay of d | read a second |
| --- | --- |
| none | 305 |
| 2.5 × 0.2 / (0.2 + d) | 308 |
| the same, of arrivals over 4 s | 305 |
| **1.7 × 0.6 / (0.6 + d)** | 346 |

Letting keys and deliveries pass new mail gained nothing in rate. It stays because a flood of sends otherwise puts 32 MB ahead of each key, and the limit would take that for a full link.
Holding new mail to 1 MiB on a line that queues was too harsh: on separate machines two members accepted 260 a second, and sends waited 17 s. It now has a quarter of the window.

## One slow member

With short queues a slow member no longer looked strained, so it kept its shards while its senders waited. One of three had half the link, and 290 a second were offered. The p90 of inbound mail rose to 8.5 s.
Counting a mean delay over 0.15 s as strain kept it at 0.9 to 2.0 s.

## A death, and a pause

The leader was killed at 260 a second. The longest wait to `accepted` in each of the next four steps of 5 s was 1.9 to 2.8 s before the limit on grants, and 0.9 to 1.4 s with it.
Two members have two thirds of the links, so at three quarters of the best rate a backlog must grow.

The leader was paused for 10 s while 810 a second were offered. It served again 0.3 s after it woke, and no member passed 240 MB. The other two read about 225 a second meanwhile, and sends waited up to 13 s.

## On separate machines

Virtual machines with EPYC cores, 8 for each of three members, and 3,000 offices. Their network is a tunnel in user space, which at the members used 70 to 90% of the one core that it can.
One run each, on different machines, so the columns differ by more than their commits. Neither build had link-time optimisation.

| | `5ab2ce8` | `079b16e`: larger batches, and a quarter of the window |
| --- | --- | --- |
| highest step of a ramp with p90 under 1.5 s | 1,882 | 2,577, which was its last |
| most read in that ramp | 2,143 | 2,408 |
| overload: offered, and read in each 5 s after the first | 4,600: 1,317 to 1,601 | 3,800: 2,321 to 2,624 |
| a member's peak memory, MB | 542 | 558 |
| leader killed: offered, and read by the other two | 1,600: 682 to 840 | 1,400: about 800 |
| then the longest wait to `accepted`, s | 17 | 8.7 |
| promises | 13,679 delivered and unread at the end, after a last read cut to 6 s | no breach, with the usual 30 s |

The second overload was meant to be twice the best rate, and was only 1.5 times. In it the members took in 130 to 250 MB/s each.

**Two members carry too little, and we do not know why.** The new leader served 0.2 s after the kill. But the two then took in 80 to 100 MB/s each, half of what they had, with their processors 40% busy.
All their copies share one connection each way, at about 45 MB/s, and one stream once measured 61 MB/s on such machines. Several connections to a holder is the next thing to try.
The dead member's clients also went on over the network, which they otherwise do not use.

## Claims

With one message in each of 90,000 queues, 32 workers at three members handled 5,290 a second. Each message is read with a request of its own, which waits for a round of the log.
On a hub whose rounds take 40 ms, that alone holds 32 workers to 800 a second. `POST /v1/inbox/bodies` reads a whole claim at once, and gave 11,157.
