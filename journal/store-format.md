# Format 3: the protocol's tables, encrypted

**Decision.** Each row and each piece of content is encrypted by itself, and the columns that find a row are keyed hashes. Older
stores are copied into a new one, and the old files zeroed.

## The problem

A seized laptop gave up its mail to `grep`. The store also had to carry protocol 2's commands, and a start held every queued message in
memory. One pair's rate is bound by the store's thread, so none of this could cost much.

## Where to encrypt

Only the last was built.

| option | for | against |
| --- | --- | --- |
| SQLCipher | Hides the tables' shape too. | Brings OpenSSL into every node. One flipped bit loses a page of rows. Bodies and backups need a cipher of their own anyway. |
| A VFS of our own | No new library. | Unsafe code beneath every promise, and SQLite would checksum the log's pages before they were encrypted. |
| **Rows** | Each row had a 16-byte checksum, and the tag takes its place. A backup copies rows, so it is encrypted with no more code, and can be verified with no key. | Counts, states, deadlines and equal correspondents show. |

## Which cipher

Rows use AES-256-GCM-SIV with no nonce: a row names itself, so none is equal to another. Content first used it too, with a counter,
because a cloned machine repeats counters. It was 21% of the store's profile. Content now uses AES-256-GCM under a key derived from 16
random bytes, which the row holds. That also binds the bytes to their row without the message's id, so a bulletin's messages can share one body.

`store_layouts`, cut to 6 s, in turn with 0.2.0, on a 32-core virtual machine at a load of 45 to 60. The disk was so busy that rates
varied threefold, so only CPU and bytes are given. The two sets were taken ten minutes apart.

| a message | 0.2.0 | GCM-SIV | 0.2.0 | GCM |
| --- | --- | --- | --- | --- |
| the mission's sizes, 16 a commit: CPU, ms | 0.33, 0.34, 0.36 | 0.44, 0.41, 0.43 | 0.36, 0.39, 0.50 | 0.39, 0.37, 0.51 |
| KB written | 315 | 295 | 318 | 296 |
| 4 KB, 128 a commit: CPU, ms | 0.12, 0.11, 0.11 | 0.11, 0.09, 0.10 | 0.12, 0.12, 0.12 | 0.11, 0.11, 0.12 |
| KB written | 25 | 21 | 24 | 20 |

So encryption costs about what the new tables save. A train has one ledger, settling updates a row in place of moving it, and a cursor is written
once a commit. The inbox's two new indexes made 48 deliveries a log of 379 KB, so a checkpoint now comes every 36.

## Large stores

The real binaries, one run at a load of about 48, with 500,000 messages of 100 bytes for five offices, sent in batches:

| | 0.2.0 | format 3 |
| --- | --- | --- |
| accept them: seconds, and MB of heap | 10.9, 97 | 15.3, 11 |
| start after SIGKILL, until it answers | 1.4, 94 | 2.3, 2 |
| upgrade, with 2 GB of bodies | | 24, 5 |

Accepting tiny messages and starting are slower. A row now has two more indexes and three keyed hashes, and a start checks them all.

## Keys

The office's key at rest follows from its identity, so that `identity.key` is still the one file to keep, and locking that file locks everything.
The recovery key is that derived key. A second, random one would have had to be made, shown and kept at `init`, and upgraded offices would have had none.

A successor was at first to rewrite the one row that holds the store's key. But offices are succeeded because they were stolen, and the thief has the
old row and the old key. It now copies the whole store under a new key, by the same steps as an upgrade.

## Upgrading

Changing the rows in place would have left plain text in SQLite's free pages and log, and needed both formats in one reader. A copy needs the disk
twice, and has one moment at which it has happened: the rename of the new database. A test fails each of an upgrade's calls in turn, and then cuts the power.
A message's envelope gains no field, since that would change the shares of one that is half sent.
