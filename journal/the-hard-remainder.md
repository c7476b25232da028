# The hard remainder

[Two](fixes-of-0.7.md) [passes](true-answers.md) had left the bugs that need a new mechanism. This one took those first.

| how far we got | bugs |
| --- | --- |
| Fixed | K22 for new tokens, K38, K45's `replace`, K48, K49, K50, K57; small fleets' voters; drafts that took the disk; older mail's parity, where the disk has room |
| In part, and the rest is in the README | K5, K6, K14, K16, K17, K18, K27, K32, K33, K44, K46, K52, K56; keys past the outbox's limit |
| Tried in code, and failed | K20, K23, K28, K34; queued bulletins' memory; a slowed downlink |
| A proof that a referee could not refute | K11, K20, K30's pause, K41, two zones' stop, and [most of the roster's](roster-proofs.md) |
| A proof that a referee refuted in part, so a fix is left to try | K12 after a stop, K14 for expired mail, K17's rest, K32 for a killed process, K43 for a quick restart, an emptied log |
| An argument with no referee | K25, K26, K37, the API's TLS nonces, a cancel that no mailbox hears |
| No attempt | K24, K51, K55, K56's thief, K60, a key that outgrows the disk, parcels in `exposure`, rejections under a spent budget |

## What the fixes bred

Three testers (models) began on the code before these fixes, for about 50 minutes, and then fixed what others had not. A new one then read each group of fixes.

| tester's part | finds | made by these fixes, or a gap in them | since fixed |
| --- | --- | --- | --- |
| Before: held mail and cancels | 11 | | 10, and 1 in part |
| Before: readers, leases, tokens and proxies | 18 | | 18 |
| Before: upgrades, restores and bans | 6 | | 6 |
| The roster and audits | 4 | 4 | 3 |
| The store and members | 4 | 4 | 4 |
| Limits, claims and the page | 5 | 5 | 4 |
| Mailboxes and sealing keys | 4 | 4 | 3, and 1 in part |
| Digests and deadlines | 3 | 3 | 3 |
| The record, and changed tests | 2 | 0 | 0 |

So 20 of the 22 later finds lay in a fix. Those testers fixed their own finds, and **nobody has tested those fixes.** Most of the first 35 lay in the two earlier passes' fixes.

Each fixer ran only the tests near its change. For about 25 minutes a store of 0.6 that had used a mailbox did not open, since a field was added in the middle of a row. Another tester's upgrade script showed it.
The whole run then failed two more tests: a wrong key deleted a lone member's log, and a rule for slowed downlinks took late links for silent ones. That rule is undone.

The record check had 122,957 messages and 2,089 faults in 22 runs before these fixes, caught all 14 planted errors, and flagged nothing. Six `corrupt` failures under repeated damage, and a few unerased blocks in two runs, were not traced.
[The costs](costs-of-0.7.md) have their own page.

## What got worse

- Mail that was held while its recipient was off for days is marked `redelivered`, since the relays have forgotten that office and a replay would look the same.
- A restored sender doubts collected mail of a start that had stopped cleanly. A false `delivered` is worse.
- A sleep before an office has heard the time no longer counts toward a deadline. Such mail can leave late, where it could fail early.
- A stolen office can have six honest relays of a thin one shut out for a minute.
- Staff paste their token into each new tab.

## Leads

- An old `store.db` that is put back alone gets the newer `last-writes` laid over it, and once started with no word of a loss. A copied `last-writes` is unlinked, and not overwritten.
- `data/tokens-in-use` has tokens' names in the clear. A folder that is restored and then moved before its first start loses its tokens' secrets.
- A collect checks its claim outside the commit. A load balancer may cut a silent turn. `touch` on a file in `sending` seems to fail it.
- From 0.5, if the first upgraded relay dies at once, offices cannot send until the anchor is named.
- Three members that are offered 40,000 notes a second read about 6% of what one machine does, in 0.6 too. Starting and stopping networks takes some seconds longer than in 0.6.
- Not tried: a file system with no hard links, a lost zone that returns, lying jammers in a reopened handover, and how long a large outbox delays the first start.
- Of the unexplained failures, L5 was a short disk and L4 did not reproduce. L1, L2, L9 and L18 are not traced, L10's seed passes, and L16 has one more test.
