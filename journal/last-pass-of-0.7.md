# The last passes of 0.7

[Three passes](the-hard-remainder.md) had shown that fixes breed bugs, so the last two allowed only small ones. Both had far less working time than was planned.

## Tests that failed only at times

CI refused the first of the two, and an earlier run had failed too. Of those three tests, two had met real bugs.

| test | cause |
| --- | --- |
| `300 messages come newest first…` | Two bugs of the page: [a wrong count](bugs/unread-counts-collected-mail.md) and [results that vanish](bugs/search-results-vanish.md). We do not know which CI met. |
| `a_member_finds_damage_that_no_command_has_touched…` | Probably [a rest with no limit](bugs/stalled-read-puts-off-checks.md). |
| `serves_before_old_history` | [The test was wrong](bugs/script-took-the-last-receipt-for-all.md). Another tester has read its replacement. |

We reproduced the first cause on purpose, and would have stopped there. Only a plain loop that was still running showed the second.

## How far we got

| | bugs |
| --- | --- |
| Lost mail, fixed | [`member replace`](bugs/replace-erases-the-last-copy.md) beside an empty disk, [a removal as two disks fail](bugs/removal-ends-just-after-two-disks-fail.md), `recv` with its output closed, [a batch's dropped part](bugs/batch-drops-a-part.md), [drafts after `key adopt`](bugs/adopt-loses-drafts.md) |
| Leaks, fixed | The guide's `curl` showed the token, and [a closed tab opened again](bugs/reopened-tab-keeps-its-token.md), as shown in Chromium |
| In part | [An old `store.db`](bugs/old-database-forgets-keys.md), [a full table's receipts](bugs/thin-recipient-forgets-what-it-collected.md), [a revoked token's drafts](bugs/old-backup-passes-on-a-revoked-tokens-drafts.md), a lifted ban, [rejections under a spent budget](bugs/rejections-pass-a-spent-budget.md), [a stale `other_version`](bugs/upgraded-office-never-publishes.md) |
| Tried in code, and undone | [Tokens' names in `data`](bugs/copy-of-data-names-staff.md), a second founding by the delegate's original folder, [K60](full-tables.md) |
| Not attempted | Every other open bug. Among them are `member replace` beside an old disk, held mail after a restore, the miscounted sleeps, parcels in `exposure`, K51, and all whose proofs were refuted. |

The changelog has the smaller fixes.

## What the fixes bred

Four new testers took the fixes for half an hour, and found eight regressions, in six of them.

| fix | regressions | what we did |
| --- | --- | --- |
| Sealed names of tokens | 3, two of which revived a revoked token | Undid it. It was the one fix that was not small. |
| Refusal of old pages | `key adopt` had no way on | Mended it. |
| Drafts after `key adopt` | A namesake gets drafts, after two faults | Kept it, and listed that. |
| The unread count | One wrong answer after a large burst | Kept it, and listed that. |
| A download's placeholder | Later files pass an empty one | Kept it, with an upgrade step. |
| A touched file | One that became unreadable stays in `sending`, seen once | Kept it. |

A fifth took the changes that followed, and found two more. The closed tab's fix drops refused words on Back, which is listed. The mend of old pages made one step of the guide unsafe, which is corrected.

## The closing checks

Independent testers (models) recorded clients' requests under faults, and checked them against the promises.

| code | runs | messages | faults | planted errors caught | result |
| --- | --- | --- | --- | --- | --- |
| 173a947f | 25 | 131,484 | 1,340, and 3,791 bad blocks | 20 of 20 | Nothing that was not admitted. No clocks, jammers or upgrades. |
| bc1c23d1 | 23 | 52,145 | 8,650 | 30 of 30, after two plants were corrected | Four bugs of clocks, which are open. |
| bdaa043e | 26 | 106,256 | 5,024 | 52 of 52 | No loss, wrong bytes, disorder or leak outside the fault model. |

The last covered files, rescues, mailboxes, zones, members, damage, clocks, jammers and changes of policy. It did not cover upgrades, revocations, connectors or a release build.
Its checker excuses much after an office has gone back, and `corrupt` under damage. Five runs raised alarms, which were explained from the records and not run again.
After it came the undoing and the mend above, the closed tab, and two fixes of two lines for members.

| other check | code | result |
| --- | --- | --- |
| The testers' 183 first scripts | 173a947f | 164 pass. 16 have an outdated set-up, and their ports pass. Two show known issues. One needs a virtual machine, and was not run. |
| Whole sweeps of lines, old disks, restarts, clocks, a member's blocks, upgrades, recipes and the page's timers | 173a947f | Pass. |
| That of full tables | its fix | All 160 cases pass. Two had failed. |
| That of placement | its fixes | 100,000 seeds pass. Two had failed. |
| That of a lone office's blocks | 173a947f | 42 of 50 parts pass. The others ran out of time, and a hang is not ruled out. |
| That of failing calls | 173a947f | Stopped after 32 minutes, with no failure. |
| Running networks of 0.5 and 0.6, with four members, held and queued mail and half-sent files | 173a947f | An independent tester (a model) upgraded them by the changelog, with kills, and nothing was lost. |
| The mission at full size | bdaa043e | Every message read and no breach, in 3 runs of 3. [The costs](costs-of-0.7.md). |

CI's samples had hidden the sweeps' failures. We should have run the whole sweeps after each pass.

## Not traced

- A member with a bad page once answered 500 "cannot read its tokens". [A later fix](bugs/damaged-member-fails-scoped-tokens.md) probably covers it.
- Members that all have the same bad page did not mend it from their parity within 75 s.
- With three or more members lost, an earlier `member replace` can time out until the last has been run, and must be repeated.
- In the simulator, a recipient with one-minute shifts and no mail kept one sealing key for ten days.
- In `a_copy_never_serves_while_the_office_is_only_slow`, a message is rescued though its only faults are a slowed link and a twin.
- One probe of bc1c23d1 hung after `repair --lose-mail`.
- `send /dev/stdin` with its input closed sends an empty message.
- From reading: the DHIS2 recipe tries an empty body again for ever, and a secret in a webhook's address shows in the list of processes.
