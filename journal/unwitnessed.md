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

## A snapshot from the pause between two rounds

Both offices could go back to a moment at which the relays had heard of everything, and lose what came in the 30 s after it. Collected mail then came again with no mark.
That was put down to the disks being those of two crashes. They need not be: the disk can say whether a pause was running.

| end | now | why it is enough |
| --- | --- | --- |
| sender | A crash is borne out only if the store had noted that it was quiet. | Whatever follows that note is told at once. If mail from before it is keyed, shares wait until 13 relays have answered a ping behind the news, so seven honest ones know. |
| recipient | Every crash counts. | It shows mail before any relay hears of that. This marks nothing by itself, since the sender must be in doubt too. |

| option | outcome |
| --- | --- |
| A closing round tells the relays that the pause is over | Not built. It is 25 more frames for each lone delivery. The note is one small commit for each spell of mail. |
| Relays note the shares that they forward | Not built. Late shares follow the news, so it needs the closing round too. |
| 13 frames go ahead of the shares, unacknowledged | Built first. With six jammers, one dead link hid the rollback. |
| Every first parcel waits for the pongs | Built first. New mail then took 804 ms to be held, past its test's bound. Now a parcel waits only if its mail is from before the quiet spell. |
| Every first round leaves in a burst | Not built. It would hold up new mail on a thin link, and mail that is lost with the rollback cannot repeat. |

The relays now hear a count of the start's keyings, in place of the last message keyed. That covers rescues' ledgers, and the store's list of unkeyed mail went.

The cost is a mark on mail that waited, when its sender crashes within a minute of any mail and its recipient has crashed since they met.

Of 1,200 seeds, 1057 then had a mark that the checker took for needless. A new store accepted mail, and took its epoch only in its next start. It cannot rule out a lost run between the two, and the checker's other rule
for rollbacks already said so. Both now share that condition.

## The audit

An export now gives the time of the office's last unwitnessed start, and fails for the days up to it, unless the auditor passes `--allow-unwitnessed`. An honest office that was off for days fails too. That was
the reason against it, but no design can tell the two apart, and only a person can know that no disk was put back.

Passing it when every other office's export is there was weighed. [Recipients](audit-by-recipients.md) cannot show a ledger whose message never arrived, so that would still be a guess.

An export that was made before the relays had answered passed as well, whatever they would have said. It now counts as unwitnessed.

So does every start after a crash, for the audit alone, since new mail's shares can outrun its news. An independent reader (a model) proposed that. Sending the news ahead of every first message was built first.
It delayed that message on a thin link, and explorer seed 1748 then passed its bound.

## What is left

- A mailbox that lies can replay a parcel to a recipient whose rollback went unnoticed. Since 0.7 that is [marked](bugs/replay-after-unwitnessed-start-is-unmarked.md).

The waiver first held for every office of a check, so one honest crash hid another office's rollback. It now takes an office's name. An honest office still needs it: a crash and a rollback to a snapshot of the running
office leave the same disk, and relays that have heard the same.
