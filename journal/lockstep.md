# The real member in a simulator

## The problem

Most lost mail came from `node/src/member`: `journal/bugs` has 30 pages on members' lives and 52 on damage. No simulator ran that code. The log's
and placement's each had a toy replica, and the protocol's has an ideal log. Scripts on real processes ran it, but each forces one case, and cannot be replayed.

A member has about 35 threads. They block on channels, locks, SQLite and each other, and read `Instant::now()` in about 30 places.

## Options

| option | cost | covers | verdict |
| --- | --- | --- | --- |
| Make every thread a task of the log's scheduler, and put files and clocks behind traits, with a simulated VFS | By estimate, a rewrite of 2,500 lines of the riskiest code, and of every file operation in the store | Neither the API nor the driver, where the bugs of claims and of the dismissed member lay. Not the threads' own races, which it would remove only in the test. | No |
| Override libc's calls in a test program, as `disk_faults` does | No change to the product | Not `rustix`, which makes its calls itself. All members would share SQLite's and our statics, and none could be killed or `exec` itself. | No |
| **Trace the real program, and answer its system calls** | 1,300 lines that know nothing of the product, and 1,000 for the network, clients, faults and checker. None in the product but planted bugs. | All of it: start-up, API, TLS, Raft, SQLite, restarts by `exec` | Chosen |

Only the third was built. The idea is that of `rr`, Shadow and Hermit. We needed power cuts and failed syncs in the same run as partitions, inside `cargo test`.

## What made it small

- **Linux keeps a real descriptor for each simulated one.** It chooses the numbers, and takes `setsockopt`, `fcntl` and `ioctl` without a stop.
- **Files are real,** and stand for the page cache. The tracer keeps only the old content of unsynced blocks. So reads, locks and folders need no code.
- **The clock is 24 bytes of code in the vDSO,** written before each turn. Making it a system call would stop a thread at every look that tokio takes.
- **Only edge-triggered polling,** since that is all that `mio` uses.

## Numbers

On a machine whose load was 2 to 4 times its cores, in the dev profile:

| | |
| --- | --- |
| A stop and its answer, with tracer and child on one core | 9 µs |
| A seed | 27 simulated seconds, 150,000 stops, 170 messages, 5 to 8 s of CPU |
| Replay | Three runs of one seed gave the same trace, byte for byte |

The log's toy simulator runs a seed in milliseconds, and found its rare cases at one seed in 10,000 or more. So it stays, for the log alone. Deleting it was the plan, and
would have cost several orders of magnitude in seeds.

## Wrong guesses

- The first checker took every 404 for a claimed message as a breach, and failed 13 of 79 seeds. A restart of the office ends leases, so another worker may have collected it.
- A bad page was almost never met by a command: a running member has its pages in its cache, and a start checks the live rows. The fault now flips single bits too, and restarts the member.
- A member whose memory cancelled mail did not give away `ConfirmUnmatched`, in 10 seeds. Reads wait for the match on their own. The fault now also changes the answer.
- Failing all syncs hides an ignored one, since the log's fail too and nothing is confirmed. The fault now picks a file.
