# A message's CPU is mostly cold misses

**Decision.** A node's code goes on huge pages, a relay skips its turn while it only forwards, bursts are gathered for longer on long paths, and an idle API sleeps.
Together they take 15 to 25% off a message here, and 15 to 22% [at full size](where-the-time-goes.md). **The targets are missed:** 0.6 of 0.7's CPU, 40 µs for a relay's frame, and five times the mission on one machine.

## Method

A shared virtual Xeon with Linux 6.18 and no hardware counters, on 8 cores that others were using too. Builds had no link-time optimisation, which may make cold code look worse than it is.
Variants ran **at the same time**, each as a network of its own on the same workload, so that they met the same noise. Time is each thread's `schedstat` over 8 to 13 s, and folders were in memory.
Like networks then agree to about 2%, while runs a minute apart differ by up to 20%. So only figures in one row compare. Each row is one run.

    workloads/mission.py W --seed N --offices 100 --relays 240 --seconds 20 --load 3 --churn 0

## How we knew

Seven tenths of a relay's time was user code, and no function had over 4%. But `Tcp::has_backlog`, which reads one field, took 0.8 µs a wake-up, and `link_at`, which indexes a vector, 0.6.
The cost is in touching a page at all. Each process has page tables of its own, which are out of the caches when it wakes, and under a hypervisor each miss walks two sets of them.
The kernel's code, on huge pages that all processes share, does far more work in less time.

## What each change gains

Milliseconds a message, for all nodes.

| change | without | with | notes |
| --- | --- | --- | --- |
| **Code on huge pages**, unshaped, seed 702 | 26.4 | 22.5 | Relays 10.7 and 8.8. The prototype, from a file system in memory. |
| the same, as built, from ext4, seed 721 | 28.0 | 22.3 | Relays 11.3 and 9.4. The first network began 4 s before the other. |
| **Skipped turns**, at relays and also at offices, where they were [taken out](#skipped-turns), shaped, seed 704 | 22.1 | 21.4 | Relays 10.4 and 10.1, offices' loops 7.7 and 7.4 |
| the same with gathering, unshaped, seed 721 | 22.3 | 21.0 | Relays 9.4 and 8.8 |
| **Gathering for up to 3 ms**, shaped, seed 721 | 27.6 | 26.9 | Offices' loops wake 72 times, not 103. **p50 rose by 1.1 ms,** from 195.3, and p99 by 10 from 1,642. |
| **An idle API sleeps**, seed 704 | 1.53 | 1.18 | The API's threads alone, which wake 8 times and not 17. An office here has three times the mission's mail, so the mission should gain more. |
| All but the API's, shaped, seed 704 | 30.2 | 25.3 | Both under the new shaper. This row and gathering's were timed while offices still skipped turns. |

### Huge pages

The linker aligns the code to 2 MiB, since two empty sections ask for that. At its start a node advises huge pages, and drops the code's small pages from its mapping and from the page cache. The kernel reads it back in huge ones.
There is no list of symbols to go stale, no linker flag and no private copy, and it links with lld and with GNU ld. It was not run on ARM.

- It needs a file system with large folios, such as XFS, or ext4 from Linux 6.16. A program on `tmpfs` gains nothing. Nor does a stretch of code that another process has mapped in small pages.
- **Resident memory reads 6 to 11 MB higher:** 35 MB for a relay against 24, 47 for a field office against 40, and 67 for a hub against 61. It is the program's file, held once for the whole machine.
- All runs had many nodes on each core. A node with a machine to itself may gain less, and that was not measured.
- **A wrong guess:** that alignment and the advice would do. A file that the linker or `cp` has just written lies in small pages, and stays so. `MADV_COLLAPSE` refuses such a file unless the kernel has `READ_ONLY_THP_FOR_FS`.
- [An earlier try](cpu.md) found huge pages worse, on an AMD machine. That is still unexplained. [At full size on a quiet one](where-the-time-goes.md#the-mission-in-memory) they saved 3 to 9%, and added 13 to 20 MB to resident memory.

### Skipped turns

`Machine::turn_due` says how long a machine that has had only frames may go without a turn. A driver could always feed many frames before one, so a wrong answer costs time and nothing else.
The simulator skips the same turns. The prototype's 8% was twice what we found, and half of it was probably the old shaper's empty turns.

**Offices' skipping was built and taken out,** in the commits "Put off an office's turn while only shares arrive" and "Have an office take every turn again". It saved 4% of their loops, or under 2% of a message.
But an office ages some counts once a turn. In explorer seed 1748 a first window came out 3% smaller, the runs parted, and 88 s later a healthy pair waited 9.7 s against a bound of 9.2.
On 55 other seeds of that kind neither build had a breach, and 5 and 6 waits were over half the bound. So the seed probably lies near the bound anyway, but that was not shown, and the gain is too small to rest on a guess.

## What was tried and left

| idea | result |
| --- | --- |
| The constants on huge pages too | 21.4 against 21.0: nothing |
| The heap on huge pages (`glibc.malloc.hugetlb=1`, with a top pad of 4 MiB) | **20.8 against 22.5.** Not taken: an office gives memory back each minute, which splits them, so only a short run would gain. Collapsing them again copies secrets and leaves the old pages unerased. Systems that use huge pages always have this already. |
| Gathering for up to 6 ms | 21.1 against 21.4 with none, and 8 ms more at p50 in a noisy run |
| Hot functions together | Not built. It needs a list of symbols, and huge pages leave it little to gain. |
| Our own record layer | Not built. rustls and its allocations are about a tenth of a relay, as [before](cpu.md). |

## What binds

An unshaped relay's time fell to 0.77, which makes 78 µs about 60. Of that the kernel has 25 to 27, which is the bare forwarder's cost: a sleep, a read, a write and their acknowledgements.
The rest is spread over a hundred functions, each waiting for data of a link that last spoke seconds ago: TLS about 11 µs, the lab's tap and jammer 3, allocation 5, and the loop and the protocol the remainder. These are sums from a flat profile.
So 40 µs needs a link's whole state on one page, and so a record layer of our own.

At 444 messages a second on 8 cores, which is 3.2 times the mission for each core, a message took 14.4 ms against 16.6 with the old code and shaper. Those two ran in turn.
Five times leaves 11.5 ms, with the lab's clients. A message still made 382 TCP segments there. Only fewer frames reach that.

Two costs of the product are missing from the lab's figures, now as in 0.7. The lab's binary has no zeroizing allocator, and its transports do not ask the kernel for each socket's overhead every 2 s. Neither was measured.

## Pricing the width again

Wider plans cost the median time to save bytes. `crates/flow/examples/model` played seed 711, with the mission's links and with five times their rates and load.

| kilobyte, copy, frame, link time | mission: shares | bytes a byte | p50 ms | five times: shares | bytes a byte | p50 ms |
| --- | --- | --- | --- | --- | --- | --- |
| **2, 40, 1.5, 2.5** | 107.8 | 1.631 | 147.7 | 99.7 | 1.672 | 122.9 |
| 1, 20, 1.5, 2.5 | 99.8 | 1.678 | 145.9 | 87.6 | 1.776 | 115.5 |
| 0.05, 0, 1.5, 2.5 | 87.2 | 1.834 | 143.9 | 69.0 | 2.161 | 111.0 |
| 0.05, 0, 0.3, 2.5 | 110.8 | 1.664 | 141.5 | 85.7 | 1.872 | 108.8 |
| 1.2, 0, 1, 4 | 108.9 | 1.637 | 144.8 | 93.9 | 1.723 | 113.6 |
| 8, 160, 6, 2.5 | 101.9 | 1.652 | 152.6 | 99.1 | 1.667 | 127.3 |

**The prices stay.** The mission has no bytes to spare, and none of 30 other settings gained it over 3 ms at about the same bytes. Even free bytes gain it only 6 ms.
On fast links free bytes would save 12 ms and three frames in ten, for 29% more bytes. A fast link can still be metered, so that needs the office's word, and was not built.
