# Upgrading members without replaying an old log everywhere

## The problem

Up to 0.5, a command whose rules changed kept its old place in the encoding, so that a member could replay an earlier log by the earlier
rules. That had cost five variants and three branches after one release, and one of them was missed at first
(`replay_of_04_changes_a_failure`). Version 0.6 changes files, claims and deadlines at once, and migrates the rows. A member that
applied entry N and then migrated must equal one that migrated and then applied N. Nobody could show that, and a difference stops the office.

## Options

| option | cost | verdict |
| --- | --- | --- |
| Keep all of 0.5's applying, frozen | About 2,500 lines, by reading, and their tables on disk | No |
| Translate the entries, and let every member replay them | Members that begin at different places can differ | No |
| Drop the old log, and let the furthest replica lead | Nothing. A kill loses nothing, since most voters apply an entry before it is confirmed. But databases are synced only twice a second, so a power cut does | Not alone |
| Each member refuses if its own log is ahead of it, as for 0.3 | One refuses after the others have upgraded, and the way back is gone. The advice to move the log aside left one copy | Removed |
| Poll first, and all refuse if the logs may hold more than most replicas | 150 lines. It needs the old program at hand | Built first (`6e78070d`), and kept for 0.3, whose bodies lay beside its log |
| The same poll, but one voter translates and applies the rest, and the others copy it | 330 lines more, of which 235 are frozen types | Chosen |

The poll is the ordinary start rule, in a process whose disk takes no writes. So it has `member list`, declared deaths and the guard against clones
for nothing. It also lets one member that was upgraded alone go back.

The voter writes the translated entries into its own log before it touches its store, with a mark that nobody else may have them. After a crash it goes on from
there. Until it has, upgraded members take its answer for none.

## The store

Formats 1 to 4 lead to frozen rows of format 5, and one step leads on. Before, they built the live rows, so a step from 5 would have missed them.
The step makes the tables follow the live schema, so nobody writes an `ALTER TABLE`.

## Wrong guesses

- "After a clean stop every log is applied." The last member to stop proposes on, to nobody. Three scripts were refused three times in a row. An entry counts
  only if most voters have logged it, or may have before they lost their disks.
- "A plain office stores its leases." Only members did, so the fixture with a lease is a members' one.

## Costs, and what is left

- A member that was stopped before the others copies the whole database, history included. With two behind, the office waits for one copy. That was not measured on a large store.
- After a power cut no majority matches the outcomes of the replayed entries. That they had only one copy is [fixed](bugs/upgrade-keeps-the-logs-end-on-one-disk.md).

## Sends that may have been refused

The log has no outcomes, and the replay judges by this version's limits. 0.5 refused a file's piece unless the rest fitted too, and this version took it, which shifted the ids of the mail after it (`refused_send_before_upgrade`).

| option | verdict |
| --- | --- |
| Freeze each version's limits | They rest on when a cancel or a verdict frees room, which differs too. That is the first option above again. |
| Refuse every log that has a send | Nearly every power cut would then need the old program. |
| **Refuse only if a limit is within reach** | Chosen, at 70 lines. It assumes that nothing was freed, and that all mail is one token's to one recipient. So with the defaults it refuses from about a fifth of the outbox on, needlessly at times. |

## One at a time, from 0.8 on

All of the above stops the office, and R28 forbids that from 0.8 on. It had to be built into 0.8, since the *earlier* program must know when to keep away.
[Editions](../docs/internals/replication.md#editions) are what it does. The options were weighed on paper.

| option | verdict |
| --- | --- |
| Each entry names its version, and a member stops at one that it cannot read | The first upgraded member would stop the other two. |
| The leader gathers versions from pulses, and logs a rise | A new command and a new duty for the leader. A pulse can be seconds old, and of a process that has since been replaced. |
| An operator's command ends the upgrade | The way back stays open for as long as they like. But an office whose operator forgets it keeps a fixed bug, and its next upgrade must span two editions. |
| **`Enter` says what the process knows, and the edition is the least over all members** | Chosen. It is a function of the log, so there is no new entry, timer or duty. The way back closes with the last member. |

The first draft remembered what each member knew after it had left. Then an operator who had stopped one to put the old version back would have found it shut out, since another's start ended the upgrade meanwhile.
So a member that is away counts as knowing nothing. The price is that a dead member holds the edition back until it is replaced, which `member list` says.
One case remains: a member that is killed and put back within the second in which the last one enters. It exits, and says which version it needs.

An earlier program has four ways to learn that it is too old, since each of the first three can be unreadable or absent: its checkpoint, the log, a poll and a pulse.
The poll keeps an empty member from copying a store of a later format. Its pulse is for an entry of the group's own that it cannot decode, and no test has such an entry.

### How it was tested

No later version exists. So a build for the tests becomes one if its folder has the file `later-version`: it knows one more edition, and under that it proposes five entries a second which this version cannot decode.

| where | what | planted bugs that it catches |
| --- | --- | --- |
| The group's simulator, seeds from 4,000,000,000 | Programs change at random, also back, among all other faults | An edition that rises early, and a member that applies one that it does not know |
| `lockstep --faults upgrade` | The office's own program, member by member, under clients whose every answer is checked | The further kind, proposed before the edition has risen |

Twelve seeds of lockstep mixed the upgrade with kills, power cuts, pauses, replacements and old or empty disks, with no breach. One run on real processes took three members from the release build to the later one under load.
All 2,790 messages were read once and in order. A member that was then put back exited with its advice, and served again with the later build.
An independent tester (a model) took three real members back and forth under load, by stops, kills and erased disks, so that each version copied the other's store. The edition rose only with the last, and no send took over 0.2 s.
An earlier program then exited after a stop, a kill and an erased disk alike. All 147 messages were read once and in order, in one incarnation.
Of 550 further seeds of the group's simulator, one failed, with no wrong answer: in 4,000,007,083 the members are still catching up 40 s after the faults. Its toy replicas go on lagging
at up to 25 ms an entry, under a load that does not give way. By its log that is overload and no stall, but the seed was not run without the lag.

**Not tested:** a later format of the store. A member's must change only with the edition, and nothing does that yet, so the crate refuses to compile if the format rises. Whoever writes format 9 must write that step.
Nothing notices a change of an outcome that forgets to raise the edition, until two releases can be run side by side. Members would then differ, and stop or copy each other, as R25 has it.
