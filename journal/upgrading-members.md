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
