# Finding damage before it matters

**Decision.** A member rereads its copies from the disk every ten minutes, and checks its database every minute. One that finds the database damaged copies it afresh.

## Copies

The sample was 64 KiB a second, or 17 hours for 4 GB. It was worse than that in two ways. A pass ended only at the end of the catalog, which under load moves away faster, so old mail was never read again.
And it read from the kernel's cache, which says nothing of the disk. A pass now ends where the catalog ended when it began, drops the cached pages first, and takes a 600th of the member's bytes each second.

The first version took such a step along with every step of repair or adoption. A profile showed it at a quarter of a member's time.

## Rows

R25 compares outcomes, so a damaged row counted as a good replica until a command touched it. If another member was down by then, the two that were left stopped.

| option | verdict |
| --- | --- |
| Compare digests of the tables through the log | Members pack history at different times, and a scan at one entry holds up the applier. Not built. |
| Spoil its own digest, so that it is outvoted | No new code in the group. But with one member down, or two damaged, all stop. Not built. |
| **Check alone, and ask for a snapshot** | Every row is sealed, so no other member is needed to see damage. The indexes are checked against the rows. |

It checks what a start does, and the index of idempotency keys, 4,096 in a transaction. A snapshot cannot pass on damage to those. Packed history is left out: all members may have inherited the same bad block, and would copy each other for ever.
It copies only while the office has a failure to spare, and tries once in a pass, since two members that waited for each other would leave no majority.

## Blocks that were freed twice

The outside check lost mail at members that had just been upgraded from 0.3, with one disk lost at a time. A snapshot brings content that has yet to be [adopted](copies.md#members-of-03), at its source's offsets.
The catalog still listed the wiped member's old copies, at offsets of their own that overlapped those. Striking the copy freed the blocks, new mail took them, and adoption freed them again. The erased copies were counted until the sample reached them.

The holder now knows which blocks both name. Placement's simulator has no unadopted content, which is why 100,000 seeds missed it.
