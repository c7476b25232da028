# A member serves before it has the old history

## The problem

A snapshot [carried all of the history](history-ahead.md), at about 20 s a GB. So a new or damaged member of a hub was out for an estimated 23 minutes, in which one more loss stopped an office of three.

## Options

| option | verdict |
| --- | --- |
| A second database for old history, which snapshots leave alone | Not built. A damaged member would fetch nothing again. But every lookup, backup, repair, upgrade and change of key would have two places to look, and a new member would still need all of the next. |
| **Leave the old spans out of the snapshot, and fetch them afterwards** | Chosen, at about 500 lines. One sealed record lists the spans that a store lacks, so it outlasts a restart or a repair, and goes with a further snapshot. |
| The same, and pass each question that needs them to another member | Not built. Clients already move on after 503, and the API reads the store under one lock, which must not wait for the network. |

**What is old.** The earlier page gave this up since commands read history: a repeat's key leads to its block. So a span is old only once it has no row in `sent` or `keys`. No command can then reach it, so members that differ in old history cannot differ in outcomes.
A single line between old and new was the first idea. One message that stays uncollected would hold that back for 90 days, so it is a set of spans.

**No fewer copies than before.** A taker used to keep its database until the new one was whole, and used its own block where the source's was bad. So it now moves that database to `former`, which it and the others consult last, and erases it at the end.

## Figures

From the start of a wiped member of three until it serves. Real processes of a development build, data in memory, on a machine that others kept busy, three runs of each in turn. The history was written into the store directly, and "before" is the same build with nothing left out.

| messages | `store.db` | before | after |
| --- | --- | --- | --- |
| none | | 0.7, 0.7, 0.2 s | 0.6, 0.7, 0.5 s |
| 0.5 million | 15 MiB | 1.7, 1.4, 1.7 s | 0.6, 0.3, 0.5 s |
| 2 million | 68 MiB | 3.5, 4.7, 3.7 s | 0.5, 0.5, 0.2 s |

The store alone writes, receives and opens a snapshot in these times (`cargo test -p splitmesh-store --lib time_until -- --ignored --nocapture`).

| messages | with the history | without |
| --- | --- | --- |
| 0.26 million | 0.50, 0.44, 1.03 s | 23, 17, 55 ms |
| 1 million | 1.7, 6.2, 1.4 s | 24, 92, 22 ms |
| 4.1 million | 9.3, 16.0, 8.1 s | 23, 49, 54 ms |

Those messages share one ledger, so they take 34 bytes each, where real ones take 158. A hub's 64 GiB was not run.

## What is left

- The last 25 hours still come first, with their keys. That grows with the load, and not with the history: about 0.8 GB at 40 messages a second. At thousands a second it is still minutes.
  A key's row could name its message, which would free the blocks. The keys themselves decide commands.
- A member with one bad block fetches all of the history again, though it serves meanwhile.
- No simulator runs long enough for any history to be old.
