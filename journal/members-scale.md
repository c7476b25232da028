# What members carry when each holds a part

This follows [members-load.md](members-load.md), in which three members carried 1,123 messages a second and six carried 889.

## Machines, and the roofline

Virtual machines with AMD EPYC cores, 8 for each member. Their speeds differ by up to a factor of 2, and **each figure is one run**. There were 3,000 offices, with the mission's sizes, which average 96 KB.
The clients ran beside the members. No run breached a promise.

| | |
| --- | --- |
| one machine to another | 222 MB/s |
| all to all, out of each | 185 to 366 MB/s |
| a disk | 180 to 270 MB/s |
| a round trip | 2 to 3 ms idle, 10 to 40 ms under load |

Those are for large packets. The machines' network is a tunnel in user space, which costs by the packet. With mail it was 85 to 97% busy at 85 to 110 MB/s in, so that is the roofline that counts.
In the best runs it was what bound: a member's cores were about 60% busy, and none of its kinds of thread took more than 0.75 of a core.

## The highest rate

`measure.py hub-rate` raises the rate every 5 s. *Held* is the highest step with p90 under 1.5 s, and *read* is the most that was read in a step.

| members | window between members | held | read | target |
| --- | --- | --- | --- | --- |
| 3 | 1 MiB, before grants | 835 | 1,255 | 1,900 |
| 3 | 1 MiB | 837 | 1,294 | |
| 3 | 4 MiB, on slow machines | | 969 | |
| 3 | 8 MiB, with 400 ms of patience and a limit on unsent bytes | 1,809 | 1,670 | |
| 6 | 1 MiB | 1,921 | 3,229 | 3,600 |
| 6, with three copies | 1 MiB | 1,921 | 2,137 | |
| 12 | 1 MiB, before grants | 3,846 | 5,246 | 6,500 |
| 12 | 1 MiB, with a fault in the first grants | 1,995 | 4,969 | |
| 12 | 12 MiB shared, with grants mended and shards passed on | 5,933 | 5,818 | |

Members now add up, and every target was missed. A third copy costs a third of the rate. In the last run a member took at most 413 MB, and 336 sends of the top step, at 7,516 a second, were not accepted or not read when it ended.

## Wrong guesses

- **That 1 MiB under way to a holder was plenty.** It is at the idle round trip of 2 ms. Under load the round trip was 10 to 40 ms, and a writer with only two holders to choose from stalled. Twelve members hid it, having eleven windows each.
  The window, the patience and the socket's limit were changed together, so their parts are not known. The shared window that followed was run only with twelve.
- **That the log would bind.** Alone it confirms 8,000 entries a second in a median of 7.4 ms. Its thread took about 0.14 of a core at the highest rate.
- **That one machine would show the bottlenecks.** It has no round trip to speak of, and showed none of these.

## A member dies

| | longest to `accepted` | p99 off satellite |
| --- | --- | --- |
| three at 846 a second, leader killed, 1 MiB | 14 s, with 786 unread at the end | |
| the same, leader silent | 18 s | grew by 15 s |
| leader killed, 8 MiB | 863 ms | grew by 566 ms |

The silent case was not run again. With 1 MiB the two that were left had one window between them, so those rows show the window and not the failover.

## The whole network

At 20 million an hour with four members, headquarters had 1,510 a second and no backlog: p99 of its mail was 0.5 to 1.3 s. One member was killed after 150 s. The other three read 1,451 a second.
The median of inbound mail stayed near 0.35 s, but p90 rose from 9 to 23 s. All 1,666,452 messages were read. So most shards kept up and some did not, which points to one slow machine.
That build had no passing on of shards, and the run was not repeated.

50 million an hour with twelve members was not shown. The run was stopped after 100 s, with headquarters' backlog growing and the field offices' machines 97% busy. It had the 1 MiB window and the fault in the grants.

## Others

With the 1 MiB window and three members: at the mission's load, `accepted` took 19.5 ms at the median and 65 ms at p99, against 20 and 74 before and a target of 12 and 35.
Half the flushes are gone, but the send has gained round trips. Where the time goes was not profiled. Offered 2,800 a second, they read 710 to 1,250, in 512 to 573 MB each.

A lost disk with 4 GB of mail, and claims by 32 workers, were not measured on these machines.

## A crash

One of the 3,000 field offices died with SIGSEGV in glibc's `pthread_detach`. The resolver dropped the handle of a thread that was just ending. It now joins each thread when its answer arrives. No test can force that race.
