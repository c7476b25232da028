# Members that differ stop

[docs/internals/replication.md](../docs/internals/replication.md#replicas-that-differ) has what it does today.

## The problem

Every member applies the log to its own SQLite database, and 0.3 assumed that all got the same outcome. SQLite has no checksums. With one bit flipped in the index `keys_by_prefix`, a member
finds a used idempotency key to be free, and accepts the send a second time while its fellows refuse it. Nothing reported it.
`tests/members/differing.rs` does that to real processes, and fails on 0.3.

## Options

Only the last was built, so the others have no numbers.

| option | verdict |
| --- | --- |
| Checksum the database's pages | Catches the flipped bit, but not a bug or bad memory that makes one member decide otherwise. |
| Compare digests in the background | Finds it after the wrong answer has been given, or the key used. |
| The leader decides, and logs the effects | The leader's damage then reaches every member. |
| **Chain a digest of each entry's effects, and act only on what a majority has matched** | One more round trip, with no flush. Chosen. |

The chain means that a match at one entry vouches for all before it, so one exchange covers a whole batch. With it, the log alone confirms in a median of 3.0 ms at 200 a second, and 7.4 ms at 8,000, on three machines.

## What had to wait for the match

The first plan held back only confirmations. Each of these is another way for a wrong outcome to get out:

- Barriers and reads, and what a member announces to its own office.
- Snapshots. A damaged member could hand its database to an empty one, and the two would outvote the good one. The planted bug `CopyUnmatched` is that.
- Reusing a body's space, which the good copy of the catalog may still name.

The simulator then found two faults in the rule itself. After a majority was lost, no voter could vouch for a snapshot, and the group never started. And a member vouched for an entry of a lost incarnation that it had already purged.

## Two against none

When two differ and the third is away, neither knows who is right, so both stop and erase nothing. The third decides when it returns. If it is behind the purged log it cannot, since it would have to copy one of the two.

The simulated operator first broke that tie by reading which replica the simulator had damaged. No real operator can, and review rejected it. A disputed member now runs SQLite's integrity check and reports the
result, and the simulated operator uses only that. A member does not act on it by itself: an intact file can still hold a wrong outcome.

## Not covered

Damage in a row that no command touches changes no digest. A check of whole tables in the background would find it, and was not built.
