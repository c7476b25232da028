# Parity for bodies

## The problem

[One bad block of `bodies`](bugs/known-2-unread-damage-is-counted.md) cost a message, and that file is most of an office's disk.

## Options

| option | verdict |
| --- | --- |
| Sums of a fixed size over the file, as [the database has](parity.md) | Not built. Each erasure would need a read first, a crash between a write and its sum leaves a hole, and an old sum could give back erased mail. |
| Each small body twice | Not built. It does nothing for large ones, which have most of the blocks. |
| **4,096 bytes of XOR straight after each ciphertext** | Chosen. It is written, copied, pinned and erased with the body, by the code that was there. |

The parity need not begin a block. All bytes with the same place in their blocks add up to zero, and no two of them lie in one block. The tag of a chunk narrows the search
to 32 blocks, and each is tried. Rows needed no migration: the flag lies above a length that was already a varint. A member's blob shows it by its length.

A reader mends its own copy in memory. Its write could land on space that had just been erased or reused, so [the file's owner writes](bugs/bad-blocks-add-up.md). Backups and further copies get the mended bytes.

A member's copy with one bad block still counts, and is not replaced. Dropping it first would open the very window that lost the mail.

## What it costs

- 4 KiB of disk and of writing for each body, key, draft and piece: 0.1% of a 4 MiB piece, half again for a message of 4 KB, and twice the disk for a short note. At first it also [swelled backups and members' traffic](bugs/parity-swells-backups-and-members-traffic.md).
- The room that is set aside for a key counts 8 KiB more of its message, which doubles it for the shortest. So a small disk takes about half as many short messages.
- One pass of XOR over all content. Throughput was not measured.

Quotas count what they did, since members replay a log of 0.6 and must come to the same refusals.

## Not covered

Two bad blocks of one ciphertext with no read between, and the shares of a transfer that is still arriving, which are sent again.

## The tests

About fifty tests flipped one bit to get a damaged message. The rig's `flip` and `bad_sector` now strike two blocks of `bodies`. The script that showed the bug wrote
5,000 bytes before the end of the file, which could now miss the body, so it strikes the middle.
