# The first fixes of 0.7

Independent testers (models) had shown about 190 bugs in 0.6.0. These fixes took first the 79 scripts, and the page's finds, in which mail was lost, leaked or stopped for good. Each bug has its page in [`bugs/`](bugs).

## What the fixes bred

Three testers began on the code before the fixes. Then a new tester read each group of fixes, for up to half an hour.

| tester's part | finds | made by these fixes | since fixed |
| --- | --- | --- | --- |
| Before: the record of requests, revocations | 6 | | 4 |
| Before: uploads, batches, tokens | 13 | | 7 |
| Before: the roster from 0.6.0, keys, backups | 11 | most by [the work that was kept](after-0.6.md) | 8 |
| Recipes, the package, the roster | 8 | 6 | 7 |
| Rescues and time | 4 | 2 | 3 |
| The store | 10 | 8 | 8, of which one only counts its loss |
| Rejections and full tables | 6 | 5 | 4 |
| Members | 3 | 1 | 0 |
| The page | 8 | 4 | 8 |
| The fixes of the first three rows, and the second guard | 5 | 5 | 4 |

So 31 of the 44 later finds came from a fix. The whole run of the tests found four more: in [the guard](bugs/guard-hangs-up-its-group.md), in [the log's headers](bugs/members-log-header-keeps-one-down.md), and in members' [clocks](bugs/failover-dates-mail-early.md) and [first pages](bugs/bad-first-pages-stop-all-members.md). **No tester has read the fixes of the last seven rows' finds,** but for the second guard.

Three mechanisms keep breeding, and should be made simpler before anything is added to them: the marks beside tokens' files, the guard of `recv --exec`, and the receipts and proofs of revocations.

The record check had 146,673 accepted messages in 22 runs before the fixes, and caught all 24 planted errors. After most of them it had 31,919 in five runs. Neither showed wrong bytes or order.

## What they cost

`workloads/measure.py mission --seed 81001 --seconds 40 --drain-s 25 --scratch /dev/shm`, with 3,000 offices and 600 relays. The two builds ran in turn on a virtual AMD EPYC of 32 cores, with no link-time optimisation.
Every run read all 22,039 messages, with no breach.

| | 0.6.0 | b1620e0c |
| --- | --- | --- |
| p99 over the floor | 1.424; 1.352; 1.352 | 1.356; 1.355; 1.356 |
| p50 over the floor | 2.38; 2.17; 2.18 | 2.18; 2.19; 2.19 |
| p99 to `accepted`, ms | 619; 27; 34 | 38; 25; 33 |
| uplink bytes a byte | 1.685 each | 1.685 each |
| CPU a message, ms | 44.1; 42.5; 43.0 | 43.3; 44.0; 44.9 |
| a hub's CPU a message, ms | 6.50; 7.68; 7.67 | 7.77; 7.98; 7.92 |
| syncs a message | 20.9; 21.7; 21.7 | **23.7; 23.7; 23.6** |

The first run of 0.6.0 was disturbed by its host. The two further syncs were not traced: we suspect the checkpoint that now follows a write within 5 s. Folders were in memory, so this does not show what they cost on a disk.

## Not fixed

| bug | how far we got |
| --- | --- |
| [A crash hides a long deadline](bugs/claims-2-crash-hides-a-long-deadline.md) | The cure was built. It broke three bounds of the simulator, and made each send wait a round trip. |
| [A hand-run office's port](bugs/known-28-port-taken-while-down.md); [a writer that pauses with its file closed](bugs/folder-sends-a-paused-file.md) | Arguments that no fix keeps the feature. Nobody has tried to refute them. |
| The page's link in the browser's history; tables of cursors and claims on disk; a lone member's lost records; a miscounted sleep under undated mail | Not tried. |

## Tests that are looser than before

Testers judged each test that the first fixes changed. These should be made strict again.

| test | what it lost |
| --- | --- |
| `shares_that_wait_for_a_slow_link_do_not_leave_after_a_merger` | It has 60 simulated minutes for 5, since its mail must now arrive where it used to fail. |
| `a_resting_office_dates_its_mail` | Its replacement does not count seven frames. |
| The hostile rig | By default no office lacks network time, and receipts with text are not drawn. |
| `damaged_member_waits_for_absent_one` | Any rewrite of the bad bytes excuses it, not only a snapshot. |
| `restart_with_one_stopped_stops_two_zones`, `rig/load.py` | They allow more marks of `redelivered`. |
| `no_bad_block_costs_mail` | Its sample has few cases at a lone member. |
| `altered_backup_is_restored` | It takes any refusal. |
| The simulator's test of a parcel that outlives its message | Its parcel is cancelled before its key ends. |
| The page's tests of ageing | One moves a token's file and does not revoke it. `removed_stub_erases_letters_piece` can pass without its hour. |

These changes have had no second reader: `handover.test.js`, the first page in `a_start_repairs_the_live_tables_if_every_row_is_sound`, the one spelling in `groups_and_one_way_tokens`, `bad_history_page_stops_page`, `doctor`'s test of credentials, the batch in `rig/holdings.py`, and three scripts that count `send`'s two readings.
Nor has the runner's new rule, which gives an open bug three runs to show before it calls it gone.

The scripts of the members' fixes and of the page's last eight were not looped ten times, and the members' controls were not run. The sweeps of old disks and restarts ran in the group's simulator, and not in lockstep.

## Leads

- In one run of the record check, a message was collected with 204 at a mailbox office that had just had a full disk and two kills. Its sender still read `delivered` at the end, and kept its copy. It was probably [a rejection on a full disk](bugs/rejection-on-a-full-disk-is-heard-late.md).
- After lost records, a sender can read `failed` with `maybe_delivered` for mail that is still in the inbox.
- A testament trusts an equal process id, which containers repeat. An upgrade with two damaged members may overwrite a sound one that is behind.
- Two changes to the rate controller came with these fixes: one for busy machines, which a tester tried, and one for a downlink beside a busy uplink, which none did.
- The new kinds of parcel have no fuzz target of their own. The sweep of members' damage draws its blocks at random, and the store's leaves out `bodies` and `data/group`.
