# Damage is never an outcome at a member

## The problem

In 0.5 the store could not tell a failed read from bad bytes or from our own bug. A member therefore waited 20 s on an unreadable page, read the whole file to see
whether the disk gave it, and then asked the other voters' pulses whether to wait, copy or refuse (`bad_page.rs`). Refusing made damage an outcome. Four open bugs came from that, or from the wait that guarded it:

| test | what happened |
| --- | --- |
| `three_damaged_and_an_old_disk` | "Has met damage" was a flag for the life of the process, so an old refusal licensed a new one. A replay then shifted confirmed ids. |
| `shared_damage_waits_for_dead_member`, `prompt_repeat_stops_three` | A refusal needed every voter's word, so one bad row of keys and one absent member stopped the office. |
| `expiry_meets_damage` | Only requests and conversations' commands could be refused. Any other ended the member. |

A member whose database did not open exited, and told its operator to move files by hand.

## What it does now

The store says which of three things went wrong, and the member has one rule for each.

| error | rule |
| --- | --- |
| I/O | Try again. After a failed sync, start again, since only a start rewrites what Linux has dropped. |
| A bad page | Stop applying, and copy afresh. `Replica::apply` gives `None`. The member goes on logging and voting, and testifies `Lacking`. |
| A lost row, or our bug | Refuse it, and log that before anybody hears. |

Gone: `bad_page.rs`, two fields of the pulse, the made-up digests by which a member got itself outvoted, the 20 s wait, `reads_through`, the three looks, and the API's look at a key's row
while a member is away. A map of refused places stays in `entries.rs`. The study wanted it gone, but a refused command may be half done, in SQLite and in the commit's own totals, and
beginning the batch again without it is shorter than an undo.

## Options

**A database that does not open.** We weighed three ways.

| way | verdict |
| --- | --- |
| Move it aside and start empty, as the operator was told to | No. With no checkpoint the log is cut, so two damaged databases would count as two lost disks, and could lose confirmed mail that their sound logs held. |
| Fetch a snapshot before joining the group | No. A source hands out nothing that a voter may contest, and after a power cut it waits for this member's answer to its poll. |
| Run the group on a replica that is only a checkpoint | Kept: `damaged_start.rs`, 45 lines. It touches nothing until a whole snapshot lies beside the old file. |

**Every member is damaged.** Our first version only said so, and waited for `repair`. Three older tests then failed, rightly: in `storage_returns_in_turn` all three disks gave read errors for 30 s, which the
store came to call damage, and the office stayed stopped after the disks were back. In the other two, all had a bad page of an index or of the list of free pages. We first thought of restarting the member, so that its
start would mend it. That risks a loop of restarts, each with a new incarnation. The simpler way was there already: a snapshot copies rows and builds the rest anew, and it fails on a live row without changing anything.
So a member's last source is itself. That took 5 lines and no new call in the store.

If rows of mail are lost at all members, `repair --lose-mail` at one of them gives those up, and takes their blobs out of its catalog. An operator may run that though the others are sound, and a lost draft alone would change no
digest. So such a repair counts as one refusal, and the count is part of every digest: the sound ones then outvote it before it serves or erases anything.

**One is damaged and another is down.** The damaged one could copy the one that is left, but the two would then be a "majority" for outcomes that one machine worked out. R25 forbids it, so they wait, unless the copy of itself helps.

**Refusing with one member away.** The plan was that a refusal needs no guard, since all meet it alike. `two_damaged_rows_and_an_old_disk` said otherwise within a minute: two members refuse, the third is paused, one of the two goes
back to an old disk, and the replay outvotes the survivor and shifts confirmed ids. That test plants a trigger at two members, and we could have swapped it for bad pages and called it done. But members can really differ so:
a snapshot from a damaged source leaves tombstones in the history, which the third does not have. And `shared_damage_waits_for_dead_member` wants two to go on in what looks to them like the same run. Both hold only if the log carries the decision.

| way | verdict |
| --- | --- |
| Propose "skip this entry", and apply only then | No. A sound majority may already have confirmed the entry, so it takes two phases and a look ahead in the log. |
| Stamp each entry with the refusals that its proposer has seen, and admit no stale one | No. A client that repeats a refused request in a loop would have all others' entries written again, for ever. |
| Count refusals in the store, log the count once it is matched, and hold answers until then | Kept, about 35 lines. A replica that finds a higher count in the log than its own is wrong, and copies afresh. It costs one more round, only after a refusal. |

What is left: if both members that refused lose their disks before the third has applied that entry, the third stops at the count and no copy helps. That is two lost disks of three, and a backup is the way out.

## Checks

The group's simulator has a new fault, a bad page, which may strike all members but one. It is drawn only from seed 1,000,000,000 on, so that older seeds keep their faults. About 12,000 seeds with it and 9,000 without were run, and two failed.
In seed 1000010057 the one sound member had been away for longer than the leader kept its log, so it could get the latest state only from damaged databases. (The other damaged member had purged a little less, and could have led it on. We do not pass the lead round for so narrow a chance.) Our fault had wrongly counted it as a source. The simulated operator now repairs the furthest member in just that case, as `doctor` advises.
Seed 1000008538 fails, with no bad page in it. Every voter is wiped or goes back to when it was a learner, and the one member that has the log is a learner, which never campaigns. That is beyond the disks that an office tolerates, and stays open.

`pages_go_bad_under_load.py` found a wait with no end in one run of five. A member copied afresh on its own only while `failures_to_spare` was above 0. But a bad page of the catalog kept it from verifying its copies, which
held that figure at 0. It keeps its bodies while it copies, so now only the votes count.

The simulator's replica is a toy, so refusals and the damaged start are tested only on real processes.
