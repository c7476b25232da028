# Mending the lab before measuring with it

A profile of an overloaded hub showed three faults in the lab itself. They were mended first, in commits of their own, so that no gain of the lab's counts as the product's.
Version 0.6's speed work is measured from the last of them, "Give the overload cases a real hub".

| fault | how it showed | change |
| --- | --- | --- |
| It forced `key_ahead = true`. | Its figures were of a setting that was off by default. | Settings come from the product's defaults. The explorer and the tests of stock ask for it. |
| The shaper copied all unread bytes at each read. | In overload a hub's link threads took 2.0 ms a message, and 0.35 with no shaper. | Chunks wait in a queue. A run with no delays, cuts or blocks has no shaper at all. |
| All of `fan-in`'s links were alike, so none was a hub's. | The recipient of 3,000 senders had 40 MB and no threads. | Senders have a quarter of its link. This changes all four overload cases. |

A shaped run still has the shaper in each node, at two copies of each byte that arrives. A process of its own for it would add a socket hop to every frame, on a machine that
the lab fills already, so that was not built. A hub's CPU is read from the unshaped `hub-cpu` cases.

Syncs are counted by defining `fsync` and `fdatasync` in the lab's program, as it does `clock_gettime`. That needs no hook in the product, and sees SQLite's too. It would miss `O_DSYNC` and raw system calls.

## The start

One run each, seed 11, with 120 relays and folders in memory, on 10 cores of a shared machine whose load was over 100, without link-time optimisation.

| case | syncs a message: all nodes; the hub | the hub's CPU, µs | p99 over the floor |
| --- | --- | --- | --- |
| `hub-cpu --offices 101 --seconds 10` | 13.0; 1.89 | 2,642 | |
| `hub-part --offices 200 --load 75 --seconds 12` | 8.1; 0.77 | 1,641 | 3.10 |
| `roll-call --offices 300 --seconds 10` | 24.9; 4.36 | 6,488 | 1.52 |
| `overload-crowd --offices 301 --seconds 9 --once --rate=6000` | 3.0; 0.01 | 153 | |

We expected the unshaped hub to be the cheaper one. It is dearer at a light load: with a lower rate and no delays, fewer frames share a wake-up and fewer messages a commit. So compare CPU only at the same rate.
