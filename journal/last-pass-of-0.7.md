# The last pass of 0.7

[Three passes](the-hard-remainder.md) had shown that fixes breed bugs, so this one allowed only small ones. It had far less working time than was planned, and each tester well under an hour.

| how far we got | bugs |
| --- | --- |
| Fixed | [A batch that dropped a part](bugs/batch-drops-a-part.md), [a download's placeholder](bugs/folder-sends-a-downloads-placeholder.md), a send under the key of a batch of 0.6. No tester has had these. |
| In part, and the rest has no test | [Rejections under a spent budget](bugs/rejections-pass-a-spent-budget.md), [a stale `other_version`](bugs/upgraded-office-never-publishes.md) |
| Tried in code, and undone | [K60](full-tables.md). Loading cursors on demand is left to try. |
| Not attempted | Every other open bug, among them all whose proofs were refuted, K51, and parcels in `exposure` |

## The closing checks

These ran at 173a947f, before the five fixes above.

| check | result |
| --- | --- |
| The testers' 183 first scripts | 164 pass. 16 have an outdated set-up, and their ports pass. Two show known issues. One needs a virtual machine, and was not run. |
| Whole sweeps of lines, old disks, restarts, clocks, a member's blocks, upgrades, recipes and the page's timers | Pass. |
| That of full tables | [Fails in 2 cases of 160](bugs/thin-recipient-forgets-what-it-collected.md). |
| That of placement | Two seeds fail: [lost mail](bugs/removal-ends-just-after-two-disks-fail.md), and [stray blocks](bugs/stray-blocks-stay-at-a-member.md). |
| That of a lone office's blocks, and that of failing calls | Not shown to pass whole. On a busy machine 19 of the first's 25 parts ran out of time. |
| Running networks of 0.5 and 0.6, with four members, held and queued mail and half-sent files | An independent tester (a model) upgraded them by the changelog, with kills, and nothing was lost. |

CI's samples had hidden those three failures. We should have run the whole sweeps after each pass.

## Not traced

- With the load at up to four times the cores, a whole run failed `serves_before_old_history` and `a_member_finds_damage_that_no_command_has_touched…`. The first prints too little of the answer to show what differed. Neither test was changed.
- `an_offices_own_key_and_its_mailbox_forge_no_mail_to_it` probably cannot fail: it looks before even a sound parcel would have arrived.
- The old `store.db` that is put back alone did not show its bug in ten runs. From reading, `take_back_if_deleted` never checks that the log follows on from the database.
- Each seen once: `recv` with its output closed collects mail that it wrote nowhere. The guide's `curl -C -` gets 416 if the part is already whole. A killed `member add` leaves an empty folder that stops its repeat.
