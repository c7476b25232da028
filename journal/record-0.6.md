# The check of the record, for 0.6

An independent tester (a model), who wrote none of the product, listed its promises, recorded clients while nodes failed under load, and held each record against them.
It found three faults. Two, in uploads, are fixed. The third is a needless `redelivered`, and is open. No mail was lost, changed, repeated or out of order beyond what [the promises](../docs/promises.md#what-remains) admit.

## The promises

`O` is a check of [`outside_check.py`](../docs/internals/outside-check.md), and `M` one of `mixed_check.py`, which was written for what that lacks.

| from | promise | check |
| --- | --- | --- |
| brief, README 1 | Accepted mail is delivered exactly once or reported failed, across crashes. | O `nothing_lost`, `once`, `liveness`; M `settles`, `once` |
| brief, README 2 | A recipient never gets other bytes. So too for a file, an upload and a range. | O and M `same_bytes` |
| brief, README 3 | No 20 relays with an operator see a threshold, over all attempts. | O `cap` and the audit, **on the sender's word** |
| brief, README 4 | Send order holds in each channel and priority, also between files and notes. | O and M `order` |
| brief, README 5 | With no safe plan, mail waits. | O `never_weaker` |
| promises.md | `failed` mail never arrives, and a failure has a cause. | O `failed_excludes_delivered`; M `failed_is_not_shown`; both `failures_have_causes` |
| promises.md | A repeat is marked `redelivered`, and only mail that was under way in a crash is. | O `redelivered` |
| api.md | A state is true, and never goes back. | O `states_are_true`; both `states_go_forward` |
| api.md | One key gives one id. A batch is all or none. A request that breaks off leaves nothing. | O `idempotency`, `batches`, `refusals`; M `only_what_was_sent` |
| api.md | A deadline never passes early. | M `no_early_deadline`, for 1 to 12 s; O `deadlines`, for late ones |
| api.md | A cancel gives `overdue` or `failed`, or 409 for delivered mail. | both `cancels` |
| api.md | A file is one message, and an upload goes on after a restart and at any member. | M, all checks; O `large_files` |
| api.md | `rejected` reaches the sender with the recipient's words, and only after it was asked for. | M `ends_are_true` |
| api.md, members.md | One claim at a time holds a sender's channel. A member's failure ends no lease. | M `one_holder`; O `claims`, `attempts` |
| api.md | Every try of a keyed claim gets the same mail and `attempts`, so none waits out a lease. | M `repeats_agree`, and `settles` with leases of an hour |
| api.md | Tokens keep to their scope, and a revoked one stops. Parts and cursors hold. | O `scopes`, `tokens`, `parts`, `cursors` |
| members.md | Any one member can be lost with its disk. Any member answers any request. | O `--members`, where one member's fault excuses nothing |
| store.md | Collected or failed mail is erased, and no disk shows plain text. | O `erased`, `encrypted`; M `service` |

Each run of M plants one fault for each of its 14 checks in its own record, and all were caught in every run. `test_promises.py` does that for O, and passed.
These are doctored records: no fault was planted in the product.

## The runs

All were on one machine, with a debug build, at a load of 30 to 270 on 32 cores. Build A is `df8977bb`, B adds the two fixes, and C is `8bd36401`, with other testers' fixes up to then.

| build | check | seconds | messages | result |
| --- | --- | --- | --- | --- |
| A | O `--seed 6101` | 60 | 7,790 | passed |
| A | O `--seed 6102 --members` | 60 | 8,428 | passed |
| A | O `--seed 6103 --mailboxes` | 60 | 11,367 | **3 needless marks** |
| A | O `--seed 6104 --members --mailboxes` | 60 | 3,104 | passed |
| A | O `--seed 3 --members` | 30 | 1,783 | passed |
| A | M `--seed 1` | 45 | 2,108, with 33 files | **bytes not erased** |
| A | M `--seed 2` | 120 | 5,661, with 95 files | **the same, and a 404** |
| A | M `--seed 3` | 120 | 6,449, with 110 files | **the same, and a 404** |
| B | M `--seed 2` | 120 | 3,717, with 64 files | passed |
| B | M `--seed 4` | 120 | 3,692, with 67 files | passed |
| B | M `--seed 5` | 240 | 11,277, with 201 files | passed |
| B | M `--seed 6 --mailboxes` | 120 | 5,069, with 85 files | passed |
| B | O `--seed 6106 --members` | 40 | 2,409 | passed |
| B | O `--seed 6103 --mailboxes` | 25 | 2,382 | passed. It was a try at seeing the marks again, and does not clear them. |
| C | O `--seed 6109` | 45 | 2,949 | passed |
| C | O `--seed 6107 --members` | 45 | 2,032 | passed |
| C | O `--seed 6108 --mailboxes` | 45 | 3,332 | passed |
| C | M `--seed 7 --mailboxes` | 90 | 3,278, with 68 files | passed |

The longest run of M moved 5.5 GiB of files under 108 faults, with 8,434 claims, 1,208 cancels, 2,553 rejections and 524 passed deadlines.

## The breaches

| breach | cause | state |
| --- | --- | --- |
| Bytes not erased | [An upload kept its file's name, subject and key](bugs/uploads-1-upload-keeps-its-file-name.md) for a day. | fixed |
| A 404 | A repeated `PATCH` called an accepted upload unknown. | fixed |
| Needless marks | [A wiped sender's old mail came late by mailbox](bugs/marks-late-held-mail-looks-like-a-twins.md), and looked like a twin's. | open, with no test that forces it |
| `erased`, in a run of `--seed 3 --members` on an earlier build | Each member kept 8 MiB. The record has a `send` of a file that was under way while members were struck, and two pieces have that size. `6c07574a` has since made the office erase such a request's upload. | probably fixed: not seen in any run here, nor under the four faults of `members_keep_a_cut_off_file` |
| `waits`, in another such run | Six messages waited 62 to 75 s, at a load of 200 to 300. Each of the five that were printed shared its pair with a large file that was saved later still, and mail kept arriving throughout. | probably [slowness](../docs/known-issues.md), not a stop. The check is unchanged, so a busy machine can breach it again. |

## Not checked

What relays observe; jammers and churn; power cuts, since a killed process loses no written data; wrong clocks, which are what could make a deadline early; damaged or full disks;
lost disks under M's load; files over 100 MiB; more than three members; a release build.

## After rescues, the anchor and zones

Another independent tester (a model) repeated the check on `19c78718`, with new seeds. No promise above was breached. One stall was found, and is open.
`L` is `splitmesh-lab run`, whose taps see what relays see.

| from | new promise | check |
| --- | --- | --- |
| promises.md | Mail in flight outlasts the loss of several operators, and never fails as `stranded`. | M `--outages`: `settles`, `failures_have_causes`; L |
| promises.md | Each sharing keeps the cap, and a rescue is one of its own. The brief words it for each message, and that sum is not checked. | L, from the taps |
| relays.md | Mail moves through any outage that leaves the anchor and a safe plan. | Six operators out for 45 s or more, in M `--outages` and L. Stalls are printed, with no limit. **It held only in part.** |
| members.md | One zone of three can be lost with its disks. Nothing is lost or repeated, and the office goes on. | M `--outages`, all checks; L |

All ran on one machine at a load of 60 to 130 on 32 cores, each once.

| check | seconds | messages | faults | longest stall | promises |
| --- | --- | --- | --- | --- | --- |
| O `--seed 6201 --members --churn --jammers` | 60 | 5,111 | Six jammers, rollbacks, and members' disks | 19.7 s, as the longest wait with nothing in its way | held |
| M `--seed 6211 --outages` | 115 | 5,199, with 110 files | 5 outages of 2 to 6 operators; 8 of a zone, 4 with its disks | **44.0 s** | held |
| M `--seed 6212 --outages` | 115 | 4,886, with 95 files | 7 of operators; 10 of a zone, 5 with its disks | **31.3 s** | held |
| M `--seed 6213 --mailboxes` | 60 | 2,084, with 42 files | 31, of members, offices and relays | 8.4 s, with offices' own time down | held |
| L, `mission.py --seed 6202 --offices 8 --relays 120 --load 3` with faults added | 100 | 428, in 446 sharings | Six jammers; 2, 4, 5 and 6 operators out; a zone cut, one killed and one wiped | 8.2 s beyond the floor, and 0.9 s for small mail | held |

The long stalls came while six operators were out: [a file that awaits links stops its pair's other mail](bugs/outages-file-that-awaits-links-stops-notes.md).
In those two runs, 19% of the notes passed their deadlines of 1 to 12 s, against 5% in the third.

Not checked: splits, revocations or a change of anchor during an outage; two zones; a zone that returns with old disks; power cuts; wrong clocks; damaged pages; full disks.

## After stock, the window of work and overlapping rounds

A third independent tester (a model) repeated the check. No run that finished showed mail lost, changed, repeated, out of order or over the cap, beyond what a lost disk excuses.
It found one stall, which is fixed: [after a restart, one jammer nearly stopped a busy hub](bugs/credit-old-shares-fill-the-window.md). `K` is `lab_check.py`, which runs L.

| from | new promise | check |
| --- | --- | --- |
| promises.md, protocol.md | Stock counts in its message's cap, and no crash or restore makes it serve twice. | K `stock`, from the taps. It fails unless 20 messages spend stock. |
| protocol.md | An overloaded hub does not collapse. | K `restart` and `overload`: all mail is read within 120 s of the last send. |
| members.md | Overlapping rounds lose nothing with a zone. | K `zones`; M `--outages` |
| api.md | Compressed mail has its original bytes and length. A sender's own fields arrive as sent. | M `--extras`: `same_bytes`, `same_size_and_fields` |

Two faults were planted in the product itself, under K `stock --seed 6311`: `StockSpentTwice` gave 270 breaches, and `StockOffLedger` 235. M caught all 15 of its doctored rows in each run.

Build A is `eba1d710`, and B is `b1da135c` with the fix. The machine's load was 250 to 550 on 32 cores. Runs marked * had ten cores ahead of other work.

| build | check | messages | result |
| --- | --- | --- | --- |
| A | K `stock --seed 6311` | 441, of which 170 spent stock; 12 rescues | held. A lost disk excuses one loss and one repeat. |
| A | K `zones --seed 6313` | 16,172, of which 118 spent stock; 84 rescues | held |
| A | M `--seed 6321 --seconds 70 --mailboxes --extras --threads 4` | 793, with 13 files | held |
| A | M `--seed 6322 --seconds 100 --outages --extras --threads 4` | 2,862, with 47 files | held. The longest stall was 13.7 s. |
| A | K `restart --seed 6312` | 45,000 | **29,251 still waited at the end**, and 14,858 in a second run* |
| B | The same* | 45,000; 484 rescues | all read |
| B | K `overload --seed 6312`* | 120,000; 855 rescues among the fifth that the taps kept | held. The longest wait was 49 s. |
| A | O `--seed 6301 --seconds 60 --members --churn --jammers` | 1,874 | **broke off** |
| A | O `--seed 6302 --seconds 45 --members --churn --jammers` | 1,629 | **`waits` was breached 15 times.** Its other checks held. |

That tester repeated neither run of O. [Two later runs](#why-waits-was-breached) looked into the second.

- In the first, four members heard little of each other for 8 s, probably because the test's proxy was starved. `member remove` then said that no member answers, which ended the run.
  It gives up after one silent survey of 2 s, though it allows a leader 15 s. The record has no last lists, so loss cannot be judged. The checks that need none held.
- In the second, mail waited up to 75 s at an office with four large files to send. It sent about 13 Mbit/s throughout, so that was no stop. Whether the machine or its own estimate of its link held it to that is unknown.

`restart` was first written as the case of overload, which must have 3,000 messages unread before its first fault. On free cores it had 1,363, and failed for that. So `overload` keeps that limit at 4,000 a second, and `restart` keeps the first load without it.

Not checked: a memory image that is resumed twice; the taps on compressed mail; compressed batches and bulletins; overloaded members; urgent mail's wait under overload; power cuts.

### Why `waits` was breached

The starved machine set it off. Another independent tester (a model) read the record, and ran build A twice more with the same seed and options, as controls. The breach stands as a failed run.

| run | longest wait with nothing in its way | that office's rate with a backlog, Mbit/s |
| --- | --- | --- |
| The failed one, at a load of 400 | 75.4 s | 8 to 26 |
| At a load of 30 to 75. It sent twice the mail, and every check held. | 4.9 s | up to 170 |
| Held to one core for 44 s, then freed, at a load of up to 165. Every check held. | 37.0 s | 1 to 8, then 25 to 54 |

In the failed run the office sent 170 MiB in 100 s, with no idle stretch of 4 s. Repairs were under 2% of that, and it evicted nothing, so there is no sign of a stall or of waste.

The product may have made the wait longer. For 12 s near the end it sent an even 8 to 9 Mbit/s, while its API answered in 10 ms. A starved relay's late pongs look like a full link, and after a fall the measured rate rises by small steps.
The record has neither measured rates nor grants, so this is a guess.
