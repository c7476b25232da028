# A check of receipts, and of signatures on the threads of links

By an independent tester (a model).

## From reading

- **a30bfc87, ec3adfd1:** no check is skipped or made under the wrong key. A proof needs the signature of its epoch's key,
  each receipt's signature, and a quorum of distinct relays that the pin lists.
- **A narrow replay (not run).** A receipt names no fleet and no time. A retired key can gather receipts from a cut-off
  minority. If the fleet shrinks until those are a quorum, the next rotation makes its proof good. It can only revoke.
- **aa0e13bc, 6d1aad29:** sound. A thread's verdict holds only for the same bytes, key, network and pair. The office checks the rest.

## On real processes, one run each

The program's file is 38 seconds older than the commit ec3adfd1, but passes that commit's test.

- `receipts_outlive_members_crash` (new) passes: an operator down, revocations at two members, a kill of every node, restored
  relays, a rotation, a take-over and the root's `--bring-back`. There was no load, and its control was not run.
- `only_a_hearer_holds_revocation` and `take_over_drops_published_revocation` pass.
- A variant that started only two of the three killed members failed, as did its control. They waited for the third, as
  [the guide](../docs/members.md) says. The variant was wrong, and is not kept. So no run shows that each member has receipts.

## Changed tests

| commit | verdict |
| --- | --- |
| a30bfc87 | Stricter: a mark is gone, and the offices must agree unaided. But no test now checks the advice "Revoke it again", which a holder with no receipts still needs. |
| 59ecf300 | Stricter: the count of holders may never fall below 62, and must reach all 75. |
| 6d1aad29 | As strict: only the set-up changed, and a test was added. |

## The fault model's row for a revocation with no receipts

The case and its outcome are right, and so is the reason for a holder with no receipts. "No design does better" says too much.
Receipts from a quorum of an earlier fleet are no bare word: a pin could list those fleets too. Relays that have left could
then help a retired key to revoke, so this is a trade-off. List that case as a known issue, and let the row say
"no holder in reach has a quorum's receipts". A proof of over 60,000 bytes is also a limit of this design alone.
