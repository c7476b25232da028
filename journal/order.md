# Order after a wipe and a restore

## The problem

0.1.0 broke promise 4 in one case, and said so. Two histories leave both disks the same:

| history | what happened | right answer |
| --- | --- | --- |
| revived | Run A accepts mail. The disk is copied and wiped. Run B delivers. The copy is restored. | A is the earlier, so its mail must fail. |
| its honest twin | Run B delivers. The disk is wiped. Run A accepts mail, and ends before any contact. | A is the later, so its mail should arrive. |

It delivered in both. Promise 1 allows a reported failure and promise 4 allows no reordering, so the default had to
turn round: deliver only on proof. The rest of the work was to find proofs.

## Options

Each row is `explore --seeds 600000..606000` (about 435,000 messages) on 4fbb4b8, with one condition patched. For these runs the witness
accepted any `superseded`. A seed stops settling at its first breach, so rows with breaches undercount failures.

| an ended run is delivered | seeds out of order | honest messages failed |
| --- | --- | --- |
| always, as in 0.1.0 | 69 | 0 |
| if its disk has been through the recipient's latest run | 1, the bug below | 1,672 |
| on that, or if another office named the run | 1, the same bug | 1,296 |
| on the disk's word, or that of the uptime in one boot | 0 | 430 |
| **on any of the three** | **0** | **343** |
| on a clock that starts again at each boot, as with a flat battery | 26 | 104 |

A sixth of the seeds do little but wipe, restore and cut power, so the figures rank the options and predict no rate in the field.

**The wall clock** would save the remaining honest mail whenever it is right. But a stand-in machine with a flat battery
makes B look older than A, and the last row is what follows. Also comparing ages on the recipient's clock catches that, but not a clock that
steps back and stays there. A wrong clock would then cost a silent reordering, which the promise of order forbids. So none is read.

Argued through and not built:

| option | why not |
| --- | --- |
| A disk id and a count of starts | Restores fork a disk's history. A deep run on an old branch outranks a shallow one on a new branch. |
| "A and the living run share a boot, so nothing came between" | B may have run on a stand-in machine while the first stayed up. |
| A marker file beside `data` | The interface keeps all such state inside it, and a lost disk takes the marker too. |
| The uptime inside the run id | No change on the wire, but a machine whose boot id repeats would repeat run ids, and lose new mail as old. |
| Relays remember each office's run ids | It would save most of the rest, for an office that is online. But relays hold nothing about offices, and the case that it saves ends in a reported failure. |

## What it costs

Up to 19 bytes in an offer, two small writes in each run, and one more round trip when the recipient has to ask.

The uptime travels as an empty run because a new kind of talk would be dropped by 0.1.0, and a second frame would be paid at every first contact.

## What is impossible

- **The twin on a new boot, with no witness.** Every bit on both disks and on the wire is the same as for revived mail. It fails.
- **Both disks go back.** They are as they would be after two plain restarts, when the message must be delivered. Each disk's own order still holds.
- **0.1.0.** As a recipient it names no run. As a sender it lists 8 at most, so a gap in a full list may mean only that the recipient slept through 8 restarts.

On real processes, over relays of 0.1.0, with messages numbered in send order:

| sender | recipient | revived | twin |
| --- | --- | --- | --- |
| new | new | 2, 3; 1 fails | 1, 2, 3 |
| 0.1.0 | new | 2, 3; 1 fails | 1, 3; 2 fails |
| either | 0.1.0 | **2, 1, 3** | 1, 2, 3 |

Backlogs from 2 and from 10 runs of 0.1.0 arrived whole and in order after either office, or both, had been upgraded.

## A bug in the first version

The sender placed the lost run in its offer, and left the closing to the recipient. If the recipient delivered later mail and was wiped before
its account got through, the sender offered the closed run again. Seed 602184 showed it, but only with the uptime patched out.
3b6fd4c makes the withdrawal durable first, as for a cancel.

## The checks

| check | before | now |
| --- | --- | --- |
| witness: order on one disk | Excused a resurrected message of an unheard-of run. | No excuse. |
| witness: order across disks | Excused any resurrected message, uncounted. | Counted. The sender may also never know of a delivery while an earlier message is pending. |
| witness: marks | Excused after any restart of the sender. | Only if it started from a disk that had seen no delivery to that recipient. |
| witness: failed, then delivered | Excused for ever after a new key, and after any rollback of the sender. | Only under a revoked key, or if the rollback undid the failure. |
| witness: delivered but lost | Any rollback of the recipient. | It also needs a cause why it cannot be sent again. |
| witness: `superseded` | Only a resurrected message. | **Wider:** also one of an ended run, if an earlier run of another boot is missing from its disk. |
| `splitmesh-lab check` | Order of first readings. | Also of repeats from one disk. |
| outside check | Admitted a revived run after a later one. | It does not. |
| `explore`: time to settle | 40 minutes. | **Longer** for the messages of a link that needs more, at its full rate, for one first wave of each. |

The rule about pending messages failed 5 of the 6,000 seeds until senders took receipts in the order of runs. With the uptime patched out, the rule
for `superseded` failed 18 of 1,000, so it does notice mail that fails needlessly.

A first draft judged a late first showing by the sender's present disk. Seed 503226 showed that to be wrong: the offer came from a run that had just been killed, whose
disk knew nothing of the later message. The rule about pending messages replaced it, and holds for every disk.

Seed 109910 needs [2,412 s at the least](changed-checks.md#seed-109910). Its workload is unchanged. It is allowed about 2,650 s, and settled in 2,522.
The limit has no room for stalls or repairs, and counts a message only once it is keyed.

One seed in twelve, formerly a rollback seed, now restores any of several copies, so that a disk's history forks.

No breach was found in seeds 800000..840000 at c23dc81, in 840000..870000 at b5048cc, or in 20,000 forking seeds from 1200006 just after 3b6fd4c. Nor
was one in 8,152 forking seeds with the uptime patched out, 602184 among them. The stricter outside check passed seeds 5201 and 5202, of 150 s each, at 4fbb4b8.

## Needless marks

Two were removed. A sender that has heard from the recipient now saves its note of that run when it accepts mail, and not at its first offer. And a run that the
recipient closes unseen is no longer `maybe_delivered`, unless its table of runs is full.

A sender that restarts before any contact still marks its backlog. Its disk may be older than a delivery that a wiped recipient has forgotten. Comparing the
ages of the two runs would settle it, but only if neither machine's clock runs slow or was suspended, and a mark must never be missing.
