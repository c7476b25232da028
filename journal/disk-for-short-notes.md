# A short note still takes two blocks

**Decision.** Notes do not share blocks. **The target of 2 GB for 990,000 queued notes is missed: they take 8.3 GB.** The promises do not forbid it, but each way there is a new layout of content, and the first figure is not what fills a disk.

## The problem

By `bench/scripts/time_behind_backlog.py BINARY disk`, with 50,000 notes of 200 bytes for an absent office, a note takes 8,192 bytes of `bodies` and about 200 of `store.db`.

**Room for its key is more than that.** An office sets 9.8 KB aside for each queued note, since a key and its parity will take two blocks as well. A disk with 1,009 MiB free took 54,000 notes, and refused more with 570 MiB still free.
So 990,000 notes need a disk of 18 GB. With bodies that took nothing they would need 10 GB.

## What the promises ask

1. One bad block costs no body, so a note lies in at least two blocks.
2. A torn write costs nothing that was confirmed, also beside a bad block. Today no block with live bytes is ever written, except to mend it.
3. A note is overwritten within about a second of its end, also on a full disk, and whatever becomes of other notes.

With blocks of its own, a note so takes 8,192 bytes, and today's layout is the least. To take less it must share blocks. By the third, its erasure then rewrites or moves its neighbours.

## Options

None was built. Sizes are for a ciphertext of about 260 bytes, with the row.

| option | GB | verdict |
| --- | --- | --- |
| The body in its row | 0.5 | It would enter the logs, against R17 and R30. |
| Shared blocks, erased by forgetting a key | 0.7 | Erasure would rest on a cipher. |
| A block each, and one parity for several | 4.5 | An old parity gives back an erased note, and a cut while it is rewritten leaves the others with none. |
| Shared blocks twice, zeroed in place | 0.7 | A cut tears one copy of 15 other notes, and one bad block then loses them. |
| Shared blocks three times, zeroed in turn with a sync between | 1.0 | It keeps the promises. Space, pins, wear, the check of a torn commit, restores and a founder's adoption all take a block to have one owner, and would have to change. |
| One ciphertext for a batch's notes, written anew without each that ends | 0.8 | It keeps them too, and leaves those parts alone. But a cancel or a receipt would then read, need room and write confirmed mail, so such a commit must sync its content first, and must go on past a bad read and a full disk. |

The last is the one to build, if any. It gains only for notes that are accepted in one commit, only until they have keys, and only at an office of one machine.
It should come with room for keys that is set aside for a window of notes and not for all, or a disk holds only 1.7 times as many.
