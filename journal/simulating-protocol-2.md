# Checking protocol 2 in the simulator

## The problem

The office was rewritten whole, and the old checks had three blind spots. The model disk had its own idea of the store, so no store
logic was tested. A `redelivered` mark was excused for ever once the recipient had restarted. And a message only had to arrive in the
end, so nothing noticed that one peer could hold up another for minutes.

## What the old code did

These scenarios were written first, and run at 8fc8050.

| scenario | old code | demanded |
| --- | --- | --- |
| 4 KB behind fifty 2 MB files, on 8 Mbit/s | 132.7 s | 0.5 s, if urgent |
| 1 MiB to a fast office, behind 40 × 1 MiB for offices on 512 kbit/s | 35.1 s | 1 s |
| the same behind 2 × 4 MiB | 0.22 s, so this case did not show the fault | 1 s |
| 1 KB each for 1,000 absent offices, on 384 kbit/s | 145 kbit/s of probes, and 35.7 s for live mail | 19.2 kbit/s, 2 s |
| 10 Mbit/s of junk at an 8 Mbit/s office | 9.5 s after 30 s of it | 2 s |
| 20 messages keyed, then two operators of twelve lost | later mail waited 12,132 s | 3 minutes |
| 10 messages written overnight, with a restart of the sender | all 10 marked | none |
| about half of 10,000 collected | the sender knew of 1,037 after a minute | all |

With all mail marked after a recipient's restart, the old checker passed 150 seeds. The first tightening caught it on the old protocol.

## Marks

A mark is judged against what the sender's disk recorded of whom it offered mail to, and against what really became of that
incarnation. It is allowed only on a message that was keyed while the sender knew of a start that later crashed or was rolled back.
One seed in twelve draws only clean stops, so that any mark in it is a breach.

A rule in terms of time ("within a minute of a restart") was not tried: a sender can meet the new start days later.

## Stock

The first plan was to read `spends` from each manifest. That misses a message that is keyed with stock and then sent whole after a
restart, whose manifest names none, and it believes the code under test. The checker instead indexes every run of 8 bytes of stock,
splits each newly keyed message again, and looks its shares up. The manifest is used only to check the search. That check found the
search's one gap, at seed 19702: a share that begins in the last few columns of a batch.

## The bound on a healthy pair's wait

The [bound](../docs/internals/simulator.md#isolation) was written before the new office first ran, and has not been changed.

The seeds first gave a quarter of the offices 1 MiB of memory, as the other seeds do. That was a mistake in the test. On a tight fleet
the pair's own 50 KB message makes 563 KB of shares, so it needs nearly all of the recipient's memory and must wait for other
transfers. These seeds now give 8 MiB. With that change and the fixes made meanwhile, 16 of 200 seeds failed in place of 32.

## Bugs in the new office

| seed or test | bug | fix |
| --- | --- | --- |
| 17 | A message whose shares exceeded the free memory was loaded, found too large, and unloaded, without end. | The memory that the launch lacked is taken with the load. |
| 25 | One ack recorded a later message as collected before an earlier one as delivered. | Deliveries are recorded first. |
| 99, 226, 325 | Shares that the recipient had evicted counted as on their way, and held all credit. | They are written off. |
| 136 | A false mark after clean stops. The sender first offered mail to an incarnation after its greeting to the next had left, so nobody vouched for it. | A greeting names the adopted incarnation too. |
| 156 | `maybe_delivered` on a message that was never keyed, because later ones were. | The store looks at the row. |
| 1735, 1963 | Mail accepted under a second key failed as `superseded` once there was a third. | Keys are ordered by the roster. |
| 2021, 5007 | A recipient that awaited an offer sent acks without pause. | Only an ask or an answer lists the whole offer. |
| 9670 | A sender's leftover shares kept it from making the rest again. | They are dropped first. |
| 10732, 19606, 20908 | Senders each held part of a transfer, and no grant fitted what was left. | The first in line may go over the limit once all others are stuck. |
| 32, 98 | A copy served beside an original whose link was only slow. | Relays wait for silence. |
| 1092, 7678 | Network time ran behind a queued downlink, so deadlines passed early. | Only prompt pongs count. |
| 158, 272 | Well-tagged messages that each lack a share were never counted as a flood. | Shares that a sender's own later ones push out count. |
| `padding_counts_…` | A delivered body kept its padding: 105 MB of heap on a budget of 40. | The buffer is shrunk. |
| `queues_with_uncollected_mail_…` | A stolen sender got a cursor for each new incarnation, without limit. | The check for room covers living queues. |
| the office script | Reading ahead and giving back looped. | A queue that gave back does not read ahead until it launches. |

None gave wrong bytes, a repeat, a reordering or a breach of the cap. Nearly all the failures to make progress needed an office with
1 MiB of memory, which stands in for a full-sized one with much larger messages.

The seeds after [the isolation fixes](isolation-seeds.md), with members among them, found these:

| seed | bug | fix |
| --- | --- | --- |
| 103029 | A message that was delivered, damaged and discarded before any receipt came failed as `superseded`, with a false warning of a rollback. | The ack says `lost`. |
| 203841 | A copy for a damaged inbox was given up as stranded, and never sent again. | It is never given up. |
| 213676 | A false mark after clean stops. The recipient took the sender's challenge for proof that its greeting had come. | It greets until the peer holds its report. |
| 1020913 | A cancelled message came back with a restore, and its recipient still took its shares for spares. | What needs no shares is forgotten with the incarnation that said so. |
| 1027666 | A message keyed 21 s before was given up as stranded. Its recipient had restarted, so it passed for one that had shared an earlier wait. | Only a queue that has keyed nothing for two minutes shares that wait. |
| 653, 695 | A member that heard its log late set the store's clock ahead, and mail expired early. | Its word on the time counts only for a second. |
| 929, 1044449 | A deposed member spoke from its old state, and either end warned of a rollback. | One incarnation is never taken to have lost mail. |

Members run on an ideal log, since consensus has its own simulator. At first no seed caught `DeposedOwnerCarriesOn`: conversations moved only when a
member had stopped, and so had no command under way. The explorer now moves them just after it sends. That caught it only in some seeds, which change with every
change of timing, so the test of the planted bug is a scenario.

## Checks that were wrong

- `superseded` was judged by the epoch that an incarnation really reached. A copy taken before that cannot know it (seeds 7326,
  12246), so the checker now goes by the present disk.
- A damaged inbox message had to heal whenever its sender held a good copy. It cannot if a merger has broken its ledger (seed 159).
- The load that earns a link extra time was taken 5 ms before 43 waiting sends were accepted (seed 18805).
- Faults were declared over while minutes of frames still crossed a slow link at its old rate (seed 4880).
- A message counted as under way only once keyed, though a later one of its queue could be keyed first (seed 221327).

## Tests that went or changed

| test | why |
| --- | --- |
| `released_sender.rs` | It played a 0.1.0 sender. Its test that nothing overtakes an unproved queue moved to `stolen_sender.rs`. |
| Two in `lineage.rs`, on uptime and on another office's word | Those proofs are gone. `epochs.rs` demands delivery in both cases. |
| `a_plain_restart_marks_nothing_…` | `marks::a_crash_of_the_sender_marks_nothing` demands more. |
| `deadlines_count_running_time_…` | Time switched off now counts: `deadlines.rs`. |
| Two in `crowds.rs`, where a message too large for its recipient waited or failed | It must now be delivered. |
| `a_trickle_slows_a_sender_only_…` | An ack no longer carries a rate. |
| `no_share_that_was_held_leaves_after_a_merger` | Trains keep one pair from being busy, so the sender writes to eleven offices. |
| `a_thief_who_lies_about_every_size_…` | A manifest cannot be built with a malformed shape, so two of its four shapes went. The `wire` fuzz target reads such bytes. |
