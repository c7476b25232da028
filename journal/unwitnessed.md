# Rollbacks that no relay remembers

## The problem

Only relays can tell a snapshot from time off, and 5% of them leave each hour. In 0.5 their silence counted as "no rollback". So after about three days, or one after a crash, two offices that had both gone back
showed collected mail again with no mark ([the bug](bugs/known-14-mailbox-replays-after-rollback.md)).

## The design

Silence now counts as doubt. A start is witnessed only if more relays than there are jammers bear its store out. Otherwise it stores that it was not.

Doubt at one end marks nothing new, since the other end remembers. Mail is marked when both ends of a leg may have lost a run since they met. A mailbox is always on, so its starts are witnessed, and an
office that was off for a month gets its held mail unmarked. A mailbox's doubt of a parcel used to be dropped when the parcel was opened. It now marks the message.

## Options

| option | outcome |
| --- | --- |
| Peers and observers echo each office's commit number, and the relays' file goes, as first planned | Not built. In `mailbox_replays_after_rollback` the only peer has gone back too, and the sender is off, so nobody but relays could echo. It would have reopened that and `both_disks_go_back`. The file and its syncs stay. |
| An unwitnessed start claims an epoch | Not built. It voids the held mail of every office that was off for a long weekend, and fails its audits. |
| Every crash is a doubt too, at both ends | Built first. It closed the last 30 s before a crash as well. But `after_a_crash_only_what_was_under_way_is_marked` then had 13 messages marked in place of 3, and so would any two offices whose shifts end in power cuts. |
| A crash is a doubt unless the relays had heard of all that the store holds | Kept. |

## Costs

- After a clean stop, a start that has too few witnesses among its first relays waits for most of its links before it serves.
- Mail is marked that waited at its sender while both offices were off for over three days, and so is a parcel that was under way when its recipient crashed.

## What the explorer found

Of 1,200 seeds, four had a mark that the checker took for needless. Seeds 497 and 605 led to the members' record of an unwitnessed start, which was issued while they held no conversation and so could be dropped. That was mended in the same step as the checker, so it is not proved to be their cause.
In 792 a greeting answered an older question, and in 1007 a lost start's mail came late by mailbox and looked like a twin's. Those two err on the safe side, and the checker now excuses them.

## What is left

- Both offices go back to a moment at which the relays had heard of everything, and lose only what came in the pause after it, which is 30 s at most. The simulator's
  `mail_is_marked_though_both_rollbacks_undo_only_what_no_relay_had_heard_of` is expected to fail.
- A mailbox that lies can replay a parcel to a recipient whose rollback went unnoticed.
- A sender whose rollback no relay remembers passes its audit, until a recipient names the start that it has lost. `a_rollback_that_no_relay_remembers_fails_its_audit` is expected to fail.
  Failing the audit at every unwitnessed start would fail it for every office that was off for some days. [Recipients' exports](audit-by-recipients.md) now show the loss, where they are checked with it.
