# Tokens are in the store

## The problem

Up to 0.7 a plain office kept each scoped token in a file beside `data`, and members kept theirs in the store. The files were meant to keep an old `data` from bringing a revoked token back. But a copy of the files did just that.
Each case got a patch: a mark for each revocation, a list of the files in use with their inodes, a twin of that list in `data`, owners listed in backups, and records without a secret. This journal has over twenty bugs of that design, and eight cases were still open.
The last fix, which sealed the twin's names, [revived revoked tokens within minutes](bugs/copy-of-data-names-staff.md) and was undone. Then an independent tester (a model) showed that putting a whole folder back revived a token in silence.

The cause was one. Two places each held what *grants* access, and either could be the older.

## The design

- **Only the store grants.** Every office keeps tokens as documents. A write rests on its token's record as a precondition, as at members, so the locks on files are gone.
- **The folder only denies.** `revocations` has an empty file for each revoked token, and one for each *suspension*. An old or missing copy of it can add nothing, so there is nothing to reconcile: the office takes the union.
- **Doubt suspends.** Where a revocation may be lost, a new term begins, and a token of an earlier term gets 401 until a person resumes it. So nothing has to guess which copy is the later.
- **A new token has a new id.** Drafts pass only by `token resume`, which names that intent. `token create` refuses the name of a suspended token, since 0.7's guide said to make tokens again, and doing so now would orphan their drafts.

| what suspends | how it is known |
| --- | --- |
| `restore`, `key adopt`, `--lose-mail`, a revocation that failed | The command writes the file. |
| A copy of a plain office's or a lone member's `data` | The database's inode |
| A copy of a member's whole folder, unless the others have run on since | The inode of `revocations`, and the incarnation in which it last served |
| Members that go on without a majority's logs | A note in the log's era |
| A snapshot, or a disk that another has replaced | The relays' memory of starts, or the roster's epoch |

A peer's word makes the store claim a new epoch too, but suspends nothing. A stolen office could otherwise lock out headquarters' staff at each start.

## Options

| option | why not |
| --- | --- |
| One file that counts revocations, and a store behind it suspends all | This was the plan. But a command with no store cannot put a count *ahead* if the file is lost or lags, as a member's does: 0 + 1 is still behind 3. A count also lets a person resume a token that this very machine has revoked, which 0.7 would have remembered. And on a full disk one revocation would stop every token. |
| A list in one file | It needs room, a lock, a parser and a rule for damage. Empty files need none, and cost one `stat` and one short directory listing for each check. |
| A flag in each record | Suspending would read every document, and race with `token create`. A term is one write. |
| Terms as numbers | A repair that loses the document would count up to an earlier term again. They are random. |
| The epoch's store id as the term | It is unknown while an office is offline, and a crash after a peer's word changes it. |
| Suspend whenever one member's `data` is a copy | For clients that is no rollback, and every snapshot from another member looks like one. |
| Hold scoped tokens until the relays have answered | An office must work offline. |

## The import

The files are taken in once for each store, and erased. A file keeps working only if 0.7's list has its hash, or no list was ever made. One that is damaged, or an owner that only an old backup or a letter names, becomes a suspended record with no secret, which `token resume --can` fills.
A mark in the store says that this has been done. Without it, a file that is put back later would be taken in again.

## What it costs

- A move to another disk suspends every token, since it cannot be told from a copy that is put back. Each is resumed with its old secret.
- The commands at a stopped office now need its key and its roster.
- Prometheus's token is suspended with the rest, so the first alert is `Down`.
- It is not shorter. We had guessed 200 lines more and 600 fewer. The import alone is over 200, and stays for as long as 0.7's folders must open.

## What a tester found

An independent tester (a model) tried this on real processes.

| find | fix |
| --- | --- |
| Two of three members lost their disks, and were set up again from saved files with no command. A token that only they had revoked worked again, also once the relays had answered (`lost_disks_revive_a_token`). | The next row's. |
| `--lose-mail` told one or two members. Of five, another served the revoked token before the log brought the word (`untold_member_revives_a_token`). | The member that draws an era notes in it that logs were lacking. Nobody can serve in an era without knowing it, so each suspends first. Later eras inherit the note, so a crash does not drop it. |
| A lone member on a copy of `data` was killed between its first commit and serving. The next start saw no copy (`killed_lone_member_revives_a_token`). | The checkpoint says that it is alone, before anything is committed. |
| The guide said that `token revoke` needs no free disk. Members whose reserve is gone too cannot log it. They fail aloud, and serve nobody meanwhile. | The guide. |

Every new era is in doubt, as after a power cut, so that alone must not suspend. `--lose-mail` still writes its file, since one empty disk beside one old one shows nothing.

Nothing came of these: a kill and a power cut at every sync of the import and of a revocation at a stopped office; a crash, `repair`, growth, the loss of each member, a reboot of all and shrinking; and an old disk that returns after a restore elsewhere, with relays that have forgotten.
One power cut did seem to suspend every token. The rig had given a file with two names two inodes.

## What remains

1. **A snapshot, while the office has no link.** Its files are those of an innocent history in which it was only switched off. The refutations: to hold tokens until the relays answer ends offline work, and a counter in a TPM or on a second disk goes back with a virtual machine.
2. **A snapshot that the relays have forgotten,** as when the office starts after about three days off (`forgotten_snapshot_revives_a_token`).
   Nor is one noticed if the office is killed between their answer and the next write, or if it was taken between a restore and its first link. For members, every member's disk must go back.
   This is a bug and no limit of the model, since a design helps: the office could sign a count of its revocations into the roster, which outlasts relays. That shows every office when staff leave, and needs a new field.
   Claiming an epoch at each revocation needs none, but a crash during that claim changes the store's id, and voids the sealed mail that waits. To suspend at each forgotten start would lock staff out after every long weekend.
   The same goes for a token that is revoked at a stopped office, if the snapshot comes back before its next start (`snapshot_undoes_a_stopped_revocation`).
3. **A person can resume the wrong token**, if both `revocations` and the later `data` are gone. Every copy of the revocation is gone, and the doubt is marked. A copy at the relays would miss one that was made with no link. To allow only new secrets would still leave a person to know who has left.

## Two later fixes

**A snapshot within one run.** We had written that relays remember only starts. They also keep a start's counts of mail, so a busy office's rollback was noticed already, and only a quiet one's was not (`snapshot_in_a_run_revives_a_token`).
A revocation now counts as a keying. That needs no new field, so relays of 0.7 are witnesses too. News of mail waits up to 30 s and goes to 25 relays, in the hope that the next start hears those first.
This round waits for no pause and goes to all, which is one small frame for each link. The count is a commit of its own after the revocation's: a crash between the two leaves the token revoked, and the relays untold.
We first charged these rounds to the allowance for probes, as other news is. That charge counts on one round in 30 s. After the 1,500 revocations of `snapshot_shreds_good_copies`, 60 of 96 messages still waited for a probe when the script gave up. They are now free.

**A token of 0.3 has no id,** so the name of its file in `revocations` confirmed a guess at its own (`revocation_confirms_a_name_of_03`). That hash is now under the office's key.
A successor cannot read such a file, but no guide gives it that folder, and it suspends every token. Salting with the token's digest would serve a successor, but 0.7's lists name tokens without one, and `token resume --can` changes it.

**An independent tester (a model)** found no false `store_rolled_back`, and no suspended token, after these followed a revocation by 0 to 2 s: six power cuts of one machine, and five kills of one to three members.
Nor after 200 revocations and a kill among relays of 0.7. Those relays showed a snapshot, also when they had been paused during the revocation. So did today's for a snapshot of all three members. A locked key is not asked for again.
By reading, there is one cost. A revocation ends a quiet spell as mail does, so a crash in the next 30 s, or 60 s among members, leaves the next start unwitnessed.

**Is a revocation that no relay has heard of beyond the fault model?** Only in part, by the same tester.

| refutation | verdict |
| --- | --- |
| With the line down, refuse to revoke. | It fails: the token then works for certain. |
| Suspend at each start that may follow a snapshot. | It fails: that is every start, since a stopped office's snapshot looks like a clean stop. |
| Keep a copy elsewhere on the machine. | It fails: the case is the whole disk. |
| At a stopped office whose line is up, `token revoke` could tell the relays. | **It holds.** The command has the key and the roster, so that the news stays on the disk is our choice. This part is a known issue. |

So the row covers an office whose line has been down since the revocation, and not one that was only stopped.

## Wrong guesses

- We first had `token list` open a store that was not there, which made an empty one that stood in the way of `restore`.
- A member's store that went on alone counted as newly old at every opening until its first start, so a token that was resumed at the stopped office was suspended again. The first commit now leaves the group.
- We first left members' whole folders to the relays. With relays that had forgotten, three copied folders revived a token, so `revocations` now notes its own inode. That alone suspended a healthy office when one member was cloned, as the outside check showed in its first run. So a copy that joins the very incarnation which it left is innocent. An older copy of one member still suspends, needlessly.
- We first asked `member.toml` whether a member is alone. That of 0.3 does not say, so moved members of 0.3 had their tokens suspended.
- We first suspended everything when `token revoke` met an office that was just stopping. It now waits, and uses the stopped store.

## A second look for needless suspensions

Another independent tester (a model) found none. Each case ran once, on real processes:

- Upgrades from the real 0.7 under load: three members that were stopped at once, stopped in turn or killed, two at once, and five in turn. Stops and reboots of all followed two of these.
- 16 power cuts under load, with each whole folder on ext4: of three members with and without a journal, of two, and of a plain office.
- After one true loss and a `resume`: a stop, reboots, a new member, a wiped one, a replaced one, shrinking to one, a repair and growing again.

A cut by `rig/power.py` did suspend the tokens of members. It makes each folder anew, and `revocations` with another inode looks like a copy. A true cut keeps the inode.
