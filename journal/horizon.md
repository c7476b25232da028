# Who knows that a start has been forgotten

## The problem

A recipient keeps a number for each of a sender's last 65 starts. If a copy of an office outruns the original by more, and the original returns, its mail can come again.
The sender used to guess at that: if it had made offers, and then heard of a start that it did not know, it marked all that it had keyed.

The guess was wrong both ways.

| case | outcome | test, which failed before |
| --- | --- | --- |
| A wiped sender's old mail [comes late by mailbox](bugs/marks-late-held-mail-looks-like-a-twins.md) | New mail was marked for nothing. | `a_lost_starts_mail_that_comes_late_by_mailbox_marks_no_new_mail` |
| Only the copy had ever spoken to the recipient | A repeat had no mark. | `mail_that_only_its_copy_had_sent_is_marked_however_often_that_has_restarted` |
| The original seals the mail again | A repeat had no mark. | Known by reading. `mail_that_is_sealed_again_is_marked_however_often_its_senders_copy_has_restarted` needs the new field, so it was not run before. |

## The design

Only the recipient knows what it has forgotten, so it decides, in the one function that delivers on both routes. A message carries the key, epoch and number of the start that accepted it. The recipient keeps the
latest of those that it has no number for any more, and marks what is no later. A sender that has not gone back is always 65 starts ahead of that, and a new store has a higher epoch.

## Options

| option | outcome |
| --- | --- |
| Skip the guess if the unknown start's epoch is below the living one's first | Not built. It mends the wipe, and neither a snapshot nor the missing marks. |
| The recipient says whether it has forgotten any start | Not built. An office that works in shifts passes 65 starts in two months, and the needless marks return. |
| Forget no start | Not built. Nothing would repeat, but a hub's store grows by a row for each start of each sender, and a thief can invent starts. |
| The origin in the offer | Not built. The original's new mail would be marked for as long as it ran. |
| The origin in the envelope | Kept. |

## Costs

- An envelope has 7 or 8 more bytes, and a stored cursor about 6. In memory a quiet conversation reached 6,012 bytes, past its limit of 6,000, so two other fields were narrowed.
- An office that has gone back by over 65 starts has all its mail marked until it claims an epoch. It does so at the first greeting, unless this start has claimed one already.

## What the 8 bytes showed

They shifted the timing of explorer seed 1748, and a message waited 9.8 s against a bound of 9.2. A downlink of 400 kbit/s was granted 90.
Its rounds of pings lasted 4 to 6 s and met the uplink's queue, but whether the uplink was quiet was judged only at a round's end. It is now judged over the whole round too, and the seed passes.
A wrong guess: that some ping of those rounds had been prompt. The least delay was 0.5 s.

Seed 1073312 breached twice on the way, under timings that are not today's: once on a wait, and once by a rescue with only the jammers at work. Neither was traced to its cause.
