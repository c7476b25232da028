# The roster as a set of statements

**Decision.** A roster is a function of the set of signed statements, and a voiding always wins. The root pins a list at each rotation, and alone can bring a key back.

## The problem

53 pages of `bugs/` were about merging rosters, and six tests still showed a seized key coming back. One entry that could be overwritten held both a grant and its voidings.
So a node had to guess whether a later entry was a decision or a copy from an old roster, and `reissue` had to guess the same of three rosters at once. Each fix added a guess.

## What stands

The signed bytes are those of 0.1 to 0.5, read differently: an entry gives an id to a key and voids the keys that it lists. So there is no migration, and no root signs.
A node keeps a statement while it is the latest to tell of some grant or voiding. What is useless beside one set is useless beside any larger one, so order cannot matter.

| question | options | chosen |
| --- | --- | --- |
| Two keys under one id | Refuse the second: depends on order. The lower hash wins: queued mail goes to a stranger. | Neither has it. The commands refuse to hand in a roster that would start that. |
| Two ids with one name | Suspend both, as was proposed. | Nothing: the lookup already refuses an ambiguous name, and mail goes by id. |
| A relay's generation | One for each slot. But a sync then needs a number for each of 600 slots, about 1 KB each way at each of 30 changes an hour, or it can stick on a statement that one side always refuses. | The list's version, as before. |
| Finding what a peer lacks | The old seal cannot see two statements with one version. Runs of versions cannot either. A hash for each operator would send 50 relays for one. | The highest version first, and once that is level, a hash for each range below it. |
| Whether a relay holds a newer revocation | Versions no longer tell. | A digest of the voiding statements, and a memory of the last 256 that this node has had. |

## Rotations

The plan was that a routine rotation needs nothing, and that after a theft the root pins statements by hash. Neither survived.

**Two histories have the same statements.** In one, the old key's revocation is published while the draft is with the root, and must stand (`rotation_hides_revocation`). In the
other, the retired key revokes after the rotation was published, and must not (`retired_key_revokes`). No function of the set can tell them apart, so a further statement must
close the handover, made by someone who has seen a quorum. Until then a late statement can take away and cannot give.

| who closes | verdict |
| --- | --- |
| Relays, by counting who holds the late statement | This was `late_updates.rs`. It is no function of the set, and it wedged when no quorum agreed. |
| The new key | Kept, as `take-over`. Alone it leaves the retired key able to revoke until a person runs a command, and operators often have no office. |
| A named office | A seized headquarters could undo its own revocation. |
| **The root in advance, by a secret in its file** | `roster update` releases it once a quorum shows the charter and nothing late. The price: whoever gets that file in time can close early. |

| what a pin holds | verdict |
| --- | --- |
| A version | A thief signs under old versions. |
| Hashes of statements | 2 KB for an import, but too many for one charter if offices are enrolled singly. One statement has 48 entries, and often a grant that must fall beside a voiding that must stand. And nodes have dropped what the thief overwrote. |
| **Pages of entries, by hash** | 169 KiB for 3,000 offices, about what a reissue was, and no key signs them. The root's review shows each difference, since a drafter could put anything there. |

One thing got worse. An office or relay that the old key enrols after the export is out of force from the charter until `take-over`. In 0.5 it stayed. Handing the charter in
with `take-over` avoids the gap, since adoptions travel before the pages. At first such an office was simply absent. Then `import` gave it a second id, which it would have lost at the
adoption, so now it reads as revoked and keeps its id.

## What the tests found

The property test plays restored folders, retired keys, thieves who forge any entry, and drafts on old exports. It runs 150 histories, and 3,000 passed once. It found:

- **A relay came back.** An adoption keeps the date of what it copies. A later pin from an old file had the same date, and won the tie. Now all that share a date give only what each gives.
- **Order mattered while pages were missing,** since a node kept only the latest closing.
- **A disowned office's card made a whole file fail** as a gap.

Reading 0.5's `disowned` showed another trap: it lists a duplicate's key as former while that key is in force under its first id. A voiding that counts everywhere would have revoked such offices at the upgrade.

## Costs

`roster_costs` at 600 relays and 3,000 offices, in the dev profile on a machine with a load of 100, so the times are rough, and the slowest runs, up to four times these, are left out.

| | before | first try | now |
| --- | --- | --- | --- |
| file | 288 KiB | 288 KiB | 288 KiB |
| memory | 1,205 KiB | 2,618 KiB | 1,626 KiB |
| load | 3 to 5 ms | 12 ms | 9 to 13 ms |
| load and check every signature | 62 to 75 ms | 80 ms | 74 to 80 ms |
| take in every office | 6 to 8 ms | 12 ms | 12 to 14 ms |
| replace a relay | 205 B, 92 µs | 203 B, 96 µs | 203 B, 110 µs |
| versions in a sync | 110 B | 202 B | 202 B |

The first try held a copy of each entry beside its statement. Now the view points into the statement or the page.

The estimate was 550 lines added and 950 removed. It came to about 2,350 and 1,660, so the product grew. The estimate had no closing, pages, review of a pin or budget for a thief.

## Room that was left

A charter's `Terms` can take votes without changing an earlier charter's hash. A ban of a relay, or the anchor, is a further `Item` with a `ListId`, and gets pins and syncing from there.
