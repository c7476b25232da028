# Where the documents promised less than the brief, or disagreed

An independent tester (a model) listed these for 0.6.0. No gap of the first table is wholly closed.

## Less than the brief

| gap | now |
| --- | --- |
| Order holds within a channel. Compression shows a size. | The sender's own choice. With defaults, all of a pair's mail has one order. |
| The cap is for each sharing. | Sharings are independent. `exposure` counts them, but for parcels', and [the checkers](loosened-tests.md) fail a rescue that no fault explains. |
| A mailbox holds mail under a cipher. | The recipient's choice. [Its key alone](sealing-keys.md) no longer opens new mail. |
| There is a third outcome, such as `maybe_delivered`. | A sender cannot tell a lost receipt from a lost message while the recipient is silent, so any report then must be in doubt. A restored sender's doubts are wider than that, and a known issue. |
| Mail can come twice after a lost disk, and marks can be needless. | No record of the showing is left. The unmarked replay is narrowed, and [not gone](../README.md#known-issues). |
| Mail can vanish with its only disk. | An office must accept mail with no link. An old member's folder now gives its mail up. |
| Mail leaves under old rules for seconds, or for good with a seized anchor. | [Argued](roster-proofs.md) to be beyond any design that keeps the other promises. |
| Too few spare shares just after relays die. | A relay can die after any check. |
| Mail stops though a safe plan exists. | A jammer no longer buries a thin link. Without a quorum it is still so, and a known issue. |
| Memory is not strictly bounded. | Members now keep to it under load. The rest is a known issue, with no attempt. |
| Secrecy rests on the kernel, TLS and memory images. | [Draws are hedged](hedged-draws.md), and links bear a repeated nonce. Some source of chance and some secrecy on the first hop are needed by any design. |
| Mail keyed before 0.5 is unsigned. | Open, with no attempt. It ends once that mail has settled. |
| The brief's scale was measured only with 0.4. | [This version](costs-of-0.7.md) ran it, on one machine with folders in memory. |

## Disagreements

We settled these by reading the code and the tests, and changed only words.

| subject | what is true, and where it now stands |
| --- | --- |
| How long a cut-off side sends | About 35 s, in the page on relays. The fault model and the deployment guide link to it. Two minutes is the bound for every office. |
| How many sharings a message has | The README's promise names fresh ones, and the promises list them. |
| Whether a recipient's key forges | Only mail that is unsigned, as the promises now say. |
| Whether failed or cancelled mail can arrive | After a rollback to before the office heard the time. Promise 1 now links to that. |
| Damaged queued mail | It is `overdue` first, and then fails. |
| A token of an old name | It gets no drafts, unless a restore took only its secret. |
| The metrics `disk_full` and `oldest_waiting_seconds` | Their `# HELP` lines are right, and are now the only definitions. |
| A part of a file | It is kept for 30 days, and gives way after an hour if another needs its room. |
| Disk for an upgrade | The store's page says it, and the changelog links there. |
| Hung-up claims, key ahead, third copies | The changelog of 0.6 said too much, and is corrected. |
| What a seized office gives up | Also its drafts and history. |
| A backup that is read slowly | It ends after 45 s with nothing read. |
| What relays store | No mail. They do keep their voters. |

The README's limits still say that a repeat is marked, and its known issues name the exception. The guides no longer give a most for voters.
