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
| Suspend whenever one member's `data` is a copy | R15 says that this is no rollback for clients, and every snapshot from another member looks like one. |
| Hold scoped tokens until the relays have answered | An office must work offline. |

## The import

The files are taken in once for each store, and erased. A file keeps working only if 0.7's list has its hash, or no list was ever made. One that is damaged, or an owner that only an old backup or a letter names, becomes a suspended record with no secret, which `token resume --can` fills.
A mark in the store says that this has been done. Without it, a file that is put back later would be taken in again.

## What it costs

- A move to another disk suspends every token, since it cannot be told from a copy that is put back. Each is resumed with its old secret.
- The commands at a stopped office now need its key and its roster.
- Prometheus's token is suspended with the rest, so the first alert is `Down`.
- It is not shorter. We had guessed 200 lines more and 600 fewer. The import alone is over 200, and stays for as long as 0.7's folders must open.

## What remains

1. **A snapshot that nobody can show.** If the whole disk goes back with its inodes, as a virtual machine's does, the office's files are those of an innocent history in which it was only switched off. Only the relays know better.
   Until they have answered, the revoked token reads the mail that the snapshot had, and can queue mail. If too few of them remember the office, or it is killed between their answer and the next write, it is never noticed.
   The same holds for a snapshot that was taken between a restore and its first link, since such a store expects to have missed starts. For members, every member's disk must go back.
2. **A person can resume the wrong token**, if both `revocations` and the later `data` are gone. Nothing then knows of the revocation.
3. **`--lose-mail` tells one or two members.** The others hear through the log, a moment after those serve.

## Wrong guesses

- We first had `token list` open a store that was not there, which made an empty one that stood in the way of `restore`.
- A member's store that went on alone counted as newly old at every opening until its first start, so a token that was resumed at the stopped office was suspended again. The first commit now leaves the group.
- We first left members' whole folders to the relays. With relays that had forgotten, three copied folders revived a token, so `revocations` now notes its own inode. That alone suspended a healthy office when one member was cloned, as the outside check showed in its first run. So a copy that joins the very incarnation which it left is innocent. An older copy of one member still suspends, needlessly.
- We first asked `member.toml` whether a member is alone. That of 0.3 does not say, so moved members of 0.3 had their tokens suspended. The log now answers.
- We first suspended everything when `token revoke` met an office that was just stopping. It now waits, and uses the stopped store.
