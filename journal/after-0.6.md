# What was kept of the work after 0.6.0

**The problem.** More work followed b67e1643 under the name 0.6, and was never released: its CI ran out of disk. Version 0.7 only fixes bugs. We had that work as one tree, with none of its commits, so the hashes in its pages lead nowhere.

**Decision.** Commit 0b829b3f is that whole tree, and a later commit takes the speed work out of it. Picking the fixes onto 0.6.0 instead would have meant untangling them from the moves of several hundred files.

## Kept

The fixes to [closings](closings-give-nothing-back.md), [first voters](first-voters.md), [rotations](bugs/rotation-past-a-revocation.md), dates after a pause or at rest, the page at a member with no old history, and `up` with too few relays.
Their tests and pages stay, and so do [the folders](house.md) and the shorter guides.

## Taken out

The figures are those of each page, and were not measured again.

| change | what it measured | page |
| --- | --- | --- |
| Signatures on the threads of links, overtaken shares in the window, fewer trims of the heap | At ten times the mission a hub read all its mail, with p50 at 4 s for 10. An overloaded hub on one core fell from 5,848 to 4,275 a second. | [crowded-hub](crowded-hub.md) |
| Stock cut for the longest train, and one pool for it | Simulated p99 over the floor fell from 1.27 to 1.23. | [figures-field](figures-field.md) |
| No dear reserve on a thin path, linking again after starving, searching links at a gap, earlier rescues, a line for notes, shorter waits for links | The mean longest stall between two satellite offices fell from 5.9 to 4.8 s. The earlier rescues are suspected of [a needless one](explorers-breaches.md#a-second-rescue). | [outage-waits](outage-waits.md) |
| A silent operator is reported at once only to peers just heard | A simulated stall fell from 19.7 to 1.7 s. The one real run with it stalled for 127 s, and the one without for 21. | [zone-outage-at-scale](zone-outage-at-scale.md) |

## Found and not fixed

The README has each: the jam behind those two stalls; mail that stops for good after many relays leave; a rotation past a revocation that no holder can prove; a replay of receipts; a rotation before the first start;
two of nine relays replaced at once; a hub that takes its full processor for a slow link; and the waits after outages.

## A wrong guess

We took the fixes for free of cost. But they were made before any release of their formats, and had added fields to three signed statements. An independent tester (a model) found within minutes that no roster of 0.6.0 opened.
Each now keeps that release's bytes whenever it says no more than that release could. The new frames also need a new version of the protocol.

## The disk

Line tables were most of the test programs. Without them `cargo test --no-run` leaves 5.8 GB. `.ci/run` now refuses to start with under 20 GB free. Two tests need 2 and 5 GB, since an office rightly refuses what could not fit.
