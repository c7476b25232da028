# The commands: saving an inbox, and local ports

## `recv --out` was the slowest command

`scripts/time_commands.py` timed each command on 3 offices and 120 relays. One message took tens of milliseconds to send
or read, and listing 10,000 took under 0.1 s, but saving those 10,000 took 15 to 22 s: one `fsync` after another.

Each cell has the medians of two rounds, of 3 runs each. The machine (32 cores, ext4 on a virtual disk) was busy with
other work, at load averages of 38 to 113.

| how files are made durable | 10,000 of 4 KiB | 100 of 2 MiB |
| --- | --- | --- |
| One `fsync` after another (commit 1988a95) | 15.3 s, 22.2 s | 1.25 s, 1.15 s |
| **An `fsync` each, 16 at once** | 3.8 s, 4.1 s | 0.17 s, 0.21 s |
| One `syncfs` for each 256 files (a two-line change, not committed) | 1.5 s, 1.3 s | 0.29 s, 0.24 s |

`syncfs` is the fastest for many small files. It was left out because it exists only on Linux, and waits for every other
program's unwritten data on that disk, even to save one message. Collecting erases the only other copies, so the call
with the plainest guarantee won. Files still get their names in order, after they are synced.

Creating a network's 123 folders had the same cause and got the same cure: `up` went from 1.4 s and 1.9 s to 0.45 s and
0.40 s. That figure is noisy: the `syncfs` build, with the same code for `up`, gave 0.35 s and 1.3 s.

## Ports for `up`

A node must come back on the same address, since a relay's is signed into the roster.

| option | why or why not |
| --- | --- |
| Bind port 0, and note what the kernel chose | Those ports come from the range that it also gives to outgoing connections, of which a network makes hundreds. A dead node's port can be taken at any time. |
| An address in 127.0.0.0/8 for each network | Only Linux answers on them all without being set up, and proxy settings often exempt only 127.0.0.1. |
| **Blocks of 128 ports below that range** | `up` listens on each block's first port as its claim. The kernel settles a race between two starts, and frees the claim however `up` ends. |

A stopped network holds no claim. There are 176 blocks, tried from a random one, so another small network takes its
place about once in 176 starts, and `up` then names the port.
