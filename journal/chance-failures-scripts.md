# Scripts that failed by chance

CI runs each of the 1,148 scripts in `tests/bugs` once, so a failure in a thousand runs is a failure in most runs of CI. They were looped with debug builds, on 32 cores with a load of 80 to 400.
About 5,000 runs had four failures of the scripts' own, and none of the product's. Each script ran at least twice, unless it was added meanwhile. Short ones with races, and new ones, ran about seven times.

| script | cause | how that is known | cure |
| --- | --- | --- | --- |
| `failed_count_then_kill` | A thread writes the log, and the kill came before it had written the awaited line. | By reading. The log lacked the line, and the product logs it before it answers. | `Node.logged` waits until that thread sleeps, for every script. Two scripts now ask before their kill. |
| `stale_member_is_copied_in_an_outage` | It needs over 256 entries in the log. The 600 sends of four clients can share fewer. | With eight clients, the set-up failed in two runs of two. | One client, so 600 entries |
| `pages_go_bad_under_load` | It spoiled a page and then looked whether the member had noticed, so it always spoiled one too many. That one hit the new copy before it was opened, which rightly costs a start. | The member's log | It looks first. |
| `repair_defers_to_a_sound_member` | Members take their conversations just after they count as healthy. One that takes it while the recipient is paused has never heard that office, and splits nothing. | A forced move left the note unsplit in three runs of three, and without one it was split at once. | Six scripts wait for the spread first. |

The last cause had been guessed before, and put down to earlier releases. It is today's too.

## Bounds that looked near

None was changed at first. But four runs were too few for `index_memory`, which then failed in a whole run: [see below](#freed-memory-counted-as-the-index).

| script | bound | measured |
| --- | --- | --- |
| `overloaded_member_passes_memory` | 40 MB | 27 to 35 in 25 runs on a crowded machine, and 33 to 36 in 24 runs that had first call on the cores |
| `index_memory` | 150 MB | 135 or 136 in 4 runs |
| `received_before_it_was_sent` | 10 ms early | Never early in 21 runs |
| Waits in `versions_share_a_network` and behind gateways | 10 s | 1.9 s at most, on the clock that allows for load |
| The longest script | 600 s | 369 s |

Scripts that must fail and take up to 50 s were given one try, where CI gives three. Each showed its bug in every run.

## Wrong guesses

- The memory bound and the expected failures seemed the likeliest causes. Neither failed once.
- Of the four causes, reading the new scripts beforehand found none.
- More jobs seemed to mean more evidence. With 52 beside other work, the machine ran out of its 32,768 threads, and 35 runs failed in those minutes. They are not counted above. Most name that error, and the rest are put down to it by their time.

## What is left

Four different failures, each seen once, suggest more that were not seen. At this load the rate was about one in 1,250 runs. CI's load is lower, and its rate was not measured.
About 30 scripts still need to win a race for their set-up, such as pausing a transfer halfway. None lost it here.

## Races that were forced outside the members' folders

345 scripts were read for what a pause of two seconds would do. None of these races had been seen to fail by itself.

| scripts | race | how it was forced | cure |
| --- | --- | --- | --- |
| Six that catch `recv` or `send` halfway | The transfer ends first. Two of them had only 0.1 s, and a third 0.7 s. | A pause of 2 s in the script failed all six. | `rig/halfway.py` holds the command past the point at which it is to be caught. |
| `kill_between_a_letters_parts` | All 13 parts are accepted within 0.27 s. | The same | The office's syncs are slow until the kill. That widens the window, and does not close the race. |
| `settings_bring_gateways` | Settings for all restart headquarters 2 to 3 s later, which cuts off the next command. | Running that command late failed 3 runs of 3. | It waits until headquarters runs them. |
| `waiters_outlast_their_rivals` | Two claims that come while their member is held up can change places. | A pause of the member failed 2 runs of 3. | It revokes whichever got the mail. |
| `reception_is_not_trusted` | A file closes between the listing of `/proc` and the look at it. | Not forced, in 1,500 tries. It is plain from Python's source. | It looks again. |

Two are left. `repeated_claim_counts_once` fails if its member is paused for the 2 s that it has to grant a claim. Waiting for the answer was tried and taken out, since after such a pause the answer is no grant.
Two scripts of twins give a message 0.5 s to pass their proxy, which was not forced.

## A second reading: members, power, damage and upgrades

All 295 scripts of these folders were read for what a short delay would do. Each suspicion was then forced with a pause.

| scripts | cause | how that is known | cure |
| --- | --- | --- | --- |
| `second_copy_goes_to_the_collector` | It counted copies by the growth of `bodies`. A holder that is 0.1 s late is passed over, its copy is erased, and the next one takes that room. | With a member paused for 0.7 s in its turns, it said that a zone lacks copies. Late holders also showed in runs with no pause. | It counts new blocks. It still fails with wrong zones, and with a wrong collector. |
| `start_keeps_damage_and_fails_mail`, `upgrade_fails_mail_for_one_members_ledger`, `bad_ledger_page_fails_mail` | They sent single notes to a paused office. It is found silent in about a second, and no later note is split. | With 0.7 s between sends, all three failed. | One batch |
| `restart_in_a_removal_repairs_and_erases`, and two that use `flip_page` | They copied a running member's whole folder, from which it erases files of its log. | A file went just when the first would copy. No failure was forced. | They copy only the database. |
| `blocks_go_bad_under_load` | It read each thread's state, and a thread can end meanwhile. | Three ended in one run. No failure was forced. | It looks again. |

About 110 runs of short scripts then had a random office paused for 0.1 to 0.4 s, about twice a second. None failed.
A checkpoint seemed the likeliest cause in the scripts on power cuts, but forced waits of 2 and 6 s did not trouble `undone_commit_was_confirmed`.

Two chances are left. `overload_shows_only_what_is_confirmed` would take a short answer for a stale one, if both holders of a body failed to answer. `second_copy_goes_to_the_collector` fails if one collector is late in all four of its turns.

## A second reading

A reviewer (a model) who wrote none of these changes read them. No verdict is weaker, and no race hid a loss.

| script | with its bug put back |
| --- | --- |
| `failed_count_then_kill` | It fails 3 runs of 3 when the undo ignores the parity. |
| `stale_member_is_copied_in_an_outage` | It loses 600 of 600 on 0.7. **But it passes on today's program without [the two lines that it was written for](one-log.md),** in 2 runs of 2. So did its older form, in the 2 runs of 4 whose set-up held. |
| The others | Not tried. Their set-ups changed, and their verdicts did not. |

So that script no longer guards those lines. In one run's log, the members took no snapshot until their reads worked again. Which later change did that was not traced.
`waiters_outlast_their_rivals` no longer needs its last two claims to be served in order. The guides promise no such order.

## Freed memory counted as the index

`index_memory` failed at 163 MB for its bound of 150. In 22 more runs it read 132 to 157, and four were over. 0.7 reads 132 to 151, so the chance is old.
The office trims its heap once a minute, and the script usually ended before that. After the trim it read 112 or 113 in ten runs of ten.

It now waits up to 90 s for the trim, and its bound is 128. So it is stricter on what the index keeps, and looser on what is freed and still resident. A second reader asked for a bound on that, so the peak, which was 143 to 169 and had none, may be 256. It passes 10 of 10, and 0.4, which has the bug, fails with 198.
The first guess was that merges of the index fall differently with random words. The figure after the trim rules that out.
