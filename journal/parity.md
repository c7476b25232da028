# Parity for the pages of a lone office

## The problem

A [repair](page-checksums.md) copied the sound rows through SQLite. So one bad page could cost far more than it held: the header and schema, the keyring, the totals or any page of `records` ended the whole store,
and an interior page cost every row beneath it. An independent tester (a model) showed each with one flipped bit. With the roots of `keys` and of its index bad, every keyed send was refused for a day.

## Options

| option | what one bad page loses | cost | verdict |
| --- | --- | --- | --- |
| Parse SQLite's pages, and find the leaves that have lost their parent. Keep the keyring and header in a second file, and the totals in `commits`. | Its own rows. A page of `records` still ends the store: order and exactly-once rest on it, and no tombstone can stand for a cursor. | None while mail flows. Four mechanisms, and stale leaves on the free list look like orphans. | Not built |
| The same, and `records` twice | Its own rows | One more page in a delivery's commit, of 7.5 | Not built |
| A parity page for every 16 | Nothing | 6% of the disk, and a second random write for each page. After a crash it must be worked out again. | Not built |
| **Parity of a fixed size over the whole file** | Nothing | 72 KiB, and one write and sync at each checkpoint. Mending reads the whole file, as a repair did. | Chosen: about 370 lines |

The checksums already say which pages are bad, so this is an erasure code, and its size need not grow with the file. It knows nothing of tables, so it covers those that are yet to be added.

**The code.** Eight plain stripes would fail for one pair of pages in eight. Four stripes with two sums each take the same room, and give back any two pages, or eight in a row. Three pages at random fail once in 16.
The sharing's Reed-Solomon code has too few points for 14 million pages. So the second sum multiplies polynomials over GF(2) and never reduces them, which takes only XOR and 32 more bytes.

**No write hole.** The parity stands for the database as of one frame of the log, and is synced before the checkpoint. A crash before, in or after that leaves every page that it has summed.

**It is all or nothing.** A parity can be behind, if another program has copied the log in. It would then give back an old page with a good checksum. A CRC is linear, so even a sum of the wrong pages can pass.
So it keeps a sum of hashes of every page's number and checksum, and writes nothing unless that comes to zero.

**Erasing.** It is worked out from `store.db` alone, which has no bodies or keys. The first version kept the sums of the checkpoint before too, which could give back a page as it had been. Those are now zeroed once the new ones are synced.

## What it costs

`cargo test -p splitmesh-store --lib cost_of_parity -- --ignored --nocapture`, in a development build, on a machine that others kept busy. Medians of five rounds, with and without in turn. A checkpoint follows every ninth commit, after its answers.

| disk | deliveries in a commit | a checkpoint without | with | the difference, as a share of nine commits |
| --- | --- | --- | --- | --- |
| virtual, with syncs of about 2 ms | 1 | 4.3 ms | 6.4 ms | 3% |
| the same | 100 | 6.7 ms | 9.6 ms | 3% |
| in memory | 1 | 38 µs | 150 µs | 21% |
| in memory | 100 | 363 µs | 869 µs | 5% |

So it is not free. The sum could share the sync of `commits`, which would put its 110 µs before every ninth answer. That was not tried.

## Beyond the parity

The repair must still give no wrong answer.

- **Rows under a bad interior page.** We had called these beyond any design, and an independent reviewer (a model) answered that a copy is there. So the first option's parser was built after all, at 170 lines. It follows no tree: every sound leaf that is not free is in use.
- **Settled mail.** A flipped count of rows hid one, and only queued rows were counted, so it gave 404 and passed the audit. The totals now count the packed messages, which gives the rows of `sent`. Every repair buries what the index has and the copy lacks.
  What is still short gets a tombstone with no id, and every unknown id then reads `corrupt`. `key adopt` used to drop tombstones, with the same 404.
- **Received mail.** Only the row knew its position, so all between its neighbours were reported lost, collected or not. The index by id now has the queue and position too, at about 12 bytes in each and no more pages written.
  A store of 0.5 has no such index, and is now refused where it would have to guess.
- **Keys that are lost with their index** still refuse every unknown key. Within the range of the index's lost pages, a repeat and a new key look alike. Sparing the keys outside it is not built.

## Wrong guesses

- "Mend when a check fails." No check reads a free page, so bad ones gathered unseen until the parity was used up. A database under 64 MiB is now read whole at each start. In a larger one, unread history can do the same.
- The first sweep on real processes put the folder back before each page. After four such rollbacks each send took 2 s, and the script ran out of time.

## Not covered

A page whose only copy is in `store.db-wal`: the log got [sums of its own](log-parity.md) later. `bodies` has no parity: a bad block there costs one message.
