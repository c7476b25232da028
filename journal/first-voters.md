# No relay founds a network

**Decision.** The delegate's first enrolment of an office also attests the relays that it knows. A relay with no memory goes by the last attestation, as by an old memory.
With neither, it waits for seven that have settled. In a network from an earlier version, the delegate [attests once, at the upgrade](bugs/old-command-adds-relays.md). [The manual](../docs/internals/relays.md#changing-the-voters) has the rules.

## The problem

[Settled voters](anchor.md) needed a first set, and relays with no memory took their roster's. Three guards told a beginning from a split: an anchor on duty, seven relays that remember, and a mark in a successor's folder.
An independent tester (a model) passed all three with 18 added relays beside 9 old ones, and a seized office read mail 70 s after "Published" (`added_relays_found_themselves`).
No guard at a relay can close that, since its disk and links are those of a beginning. The delegate does know: before the first office exists, nobody can have relied on any quorum.

## Options

Only the last was built. The others fell by reasoning.

| design | why not, or what it costs |
| --- | --- |
| A relay founds nothing if it was made from a roster with an office | An operator whose roster was never refreshed keeps the leak. |
| A beginning needs every relay that was ever listed | One dead relay or one jammer stops it, and so does any replacement before an upgrade. |
| A new command begins the network | The steps of 0.5's guide would then give a network that moves no mail. |
| The first enrolment signs the attestation that there was, a hash | It holds for that very fleet. At 5% churn an hour, the relays would seldom see it. |
| It lists every seat | About 40 bytes a relay, and an update has at most 64 KiB. |
| **It also has each operator's version and number of relays** | About 4 bytes an operator. Seats that were decided by that version are the kept ones, and the rest of the number have left. |

A later roster cannot tell which slot a relay left. So a replacement counts as one that left and one that joined, which only asks for more.
The three guards, the 4 s wait and the rule of unanimity are deleted.

## What it costs, and what is left

- Every network now has an attestation, and each sync names it. With its whole hash, a sync and its answer grew from 116 to 184 bytes at three operators, which a test caught. With four bytes of it they take 128.
- If the delegate knew few of the relays at its first enrolment, nearly all the others must run before the network begins. If over a third were replaced since, or its key was rotated, it takes `attest-stopped`.
- At first an upgraded relay took its roster's fleet as its memory, so that the upgrade needed no step. [That leaked](bugs/old-command-adds-relays.md), and is deleted.
- A delegate whose roster has no office, because it was restored from before the first, attests again. That is false only if it was also given one side's new relays, in rosters that have no office either.

## Tests

The model in `crates/roster/src/tests/electorate.rs` runs each seed twice: new relays go by the first attestation, or have none.
In `tests/bugs/anchor`, relays are added on one side of a new network and of an upgraded one, and a network begins although one relay was replaced and another never starts.
