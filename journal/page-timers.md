# The page's timers

**Decision.** Every timed erasure of the staff page asks `mail/countdowns.rs`. A period begins when a sweep first finds the thing ready to go. It has run when the relays' time has moved on that far, or the process has served that long, and never in its first five minutes.
A sent copy is ready only once all of it is accepted and settled, and each failure's warning is dismissed.

## The problem

Four periods went by the wall clock, from the moment of sending or removing, and unused files had none. A corrected clock erased an unsent file. A month's leave erased a failed letter unseen. A start erased what a tab was still trying to put back.

## Options

| option | verdict |
| --- | --- |
| Running time alone, in memory | Not built. An office that runs for less than an hour at a time would erase nothing, ever. |
| The store's running time | Not built. A laptop that is on for eight hours a day would keep its copies for 90 days, and an Undo in the last minute would still race the start. |
| Network time, written with each mark | Not built. An office with no link has none to write, and old marks hold wall times. |
| **The sweep notes the start, and either clock may end the period** | Kept. Running time covers an office with no link, and a disk with no room for the note. It is counted in ticks of a minute, so a paused process gains nothing. |

`timers_erase_only_what_is_settled.py` takes eleven items, two dropped files and three tokens' drafts through two wrong clocks and five absences. CI runs all of it. With the old sweep, a clock that was a year ahead erased seven of the eleven.
Older tests had moved only the office's wall clock to see an erasure, which was the bug itself. Their cases are now in that script.

## Costs

- One small record for each sent letter, removed item and dropped file. The store's format is unchanged, and a lost record only begins its period anew.
- After the upgrade every period begins anew. A sent copy's may begin up to an hour late.
- A letter that is unsent, unsettled, of unknown fate or failed unseen takes disk until someone deals with it. So one whose dispatch is damaged can now be erased by hand, once no mail waits for its recipients. Our first try had no such condition, and `unread_dispatch_cannot_cancel.py` caught it.
- An office that never runs for five minutes on end erases nothing.
- A revoked token's drafts are still erased after 30 days, since nobody can open them.
