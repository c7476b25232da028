# Two clocks

## The problem

The store ran on `CLOCK_BOOTTIME`, which counts a sleep by the machine's hardware clock. That can be days out.
[The first answer](who-decides-the-time.md) let the sleep in and then took it out again, with a command from the office. It mended deadlines alone, and came a turn late.
Independent testers (models) found what was left, and two more bugs that nobody had traced:

| what showed | cause |
| --- | --- |
| [A repeat arrived twice](bugs/miscounted-sleep-forgets-keys.md), and history was erased | Keys and history go by running time, which had the sleep in it. |
| [A crash at waking failed mail early](bugs/crash-at-waking-expires-mail.md) | A commit stored the sleep before the office had doubted it. |
| [`received_at` was nine days ahead](bugs/miscounted-sleep-misdates-received-mail.md) | Mail was stored while the time was unknown. |
| [A restarted leader](bugs/restarted-leader-sets-the-time-back.md) dated mail 8 s early, and `after_ms` lacked the outage | It goes on from the last stamp in its log. |
| After 20 s with no majority and no restart, `after_ms.collected` read 1 s | A follower applied an entry that had waited out the outage. `Process::set_clock` took its 20 s old stamp for the leader's present, and went back to it. |
| On a network from `up`, `received_at` was 270 to 340 ms before the send at five offices of six | `SetClock` carries a time, and the committer let it linger for 250 ms to save a sync. The stored offset kept that lag, since only a step of a second renews it. |

## The design

**The store runs on `CLOCK_MONOTONIC`.** Whatever ends something goes by that, so a sleep can only make it late, as time switched off does. The office's own timers keep the clock that counts sleep, and its driver tells it the store's before each turn.

**The store notices a sleep by itself.** Each command's context says how long the machine claims to have slept. Before the first command after a sleep, the store doubts its network time, and notes which mail came before.
Dates take the machine's word until the relays answer, and incoming mail waits for them. Deadlines with no stamp move only by what the relays bear out.

**Each command brings the time that its office has heard.** The store raises its offset to that, in the same commit. A member's entry carries it. So it no longer matters how long a `SetClock` waited, or whether the log's time lost an outage.
A member that has just started has heard nothing, so it holds new mail until it has.

**`after_ms`** is the dates' difference, but at least the running time. For mail of this start, it is at most that plus the sleep, or at members plus what their offset has risen.
The first version had no bound at members, so mail that a slow clock had dated before any link seemed days old (`members_slow_clock_ages_mail`).

## Options

| option | outcome |
| --- | --- |
| Keep `BOOTTIME`, and subtract unproved sleep wherever something expires | Not built. Every timer would have to remember it, and the crash at waking stays. |
| `MONOTONIC`, with the office telling the store of each sleep, as before | Built as a trial, and it passed the scripts. Reading it showed the three faults below. |
| Take the dates' difference for `after_ms` whenever it is a second larger | In that trial. Mail that is dated early, by a paused machine or a wrong clock, would seem days old when delivered. |
| Send `SetClock` again whenever the relays show the time to be 5 ms later | Built, on the guess that the first pongs read early while links are made. The error stayed at 246 ms at three offices of six. That it was the same at each gave the linger away. |
| Let `SetClock` not linger | Not built. A slow sync would leave the same lag, and it does nothing for members. |
| Have a follower never go back to an old stamp | Not built. It cannot tell a late entry from a leader that was paused, and then deadlines would pass early. |
| Carry a member's clock over a restart | Not built. It fails at a reboot, and not every lost outage has a restart. |
| Hold a new leader's mail until `SetClock` commits | Not built. A receipt that waited out the outage is applied first all the same. Carrying the time needs no wait, except at a member that has none. |

The trial's faults, none of which was run:

- A send that was committed after waking, and before the office's command, counted as older than the sleep. Its deadline would then have moved forward by the whole sleep.
- It took any late turn for a sleep. After a stall, which `MONOTONIC` does count, dates were ahead by the stall.
- Mail that is accepted before a start has heard the time is dated later by its running time. With the sleep gone from that, a note from before a sleep would be dated after it. That time now has the sleep added (`sleep_misdates_undated_mail`).

A stamp from before a sleep would also have set the store's offset back by the sleep, since offsets now differ across one. The office drops it and asks again.

## Costs

- A true sleep no longer ages keys, history, leases or uploads. They last longer by the sleep.
- Once a machine has slept, each command reads one more small row until its next start.
- A member's entry is about 11 bytes longer.
- A member that starts with no link answers its first sends after 5 s.
- A hypervisor that makes `MONOTONIC` itself jump ahead is believed for keys and history, as it always was.

## What is left

Between waking and the relays' first answers, only the machine knows how long it slept. `accepted_at` of mail that is accepted then, and `after_ms` of a step that is recorded then, have its word
(`miscounted_sleep_with_no_link`). The recipient corrects the date, and calls it an estimate. A true sleep of that length looks the same, and an office with no link must accept mail.
A receipt that is already in a socket could wait for the relays, and does not.

## What an independent tester (a model) found

| script | 0.7 | the design above | cause, and what was done |
| --- | --- | --- | --- |
| `jumped_clock_fails_mail` | passes | two notes of two failed early | All clocks jump three hours. The design had listed that as a cost, but no deadline may pass early. `DoubtClock` again carries the running time before a late turn. The store takes it off its offset, adds it to unstamped deadlines, and counts it back as it does a sleep. |
| `jumped_follower_fails_mail` | passes | a note failed at the third jump | A follower's proposer added the jump to the time that its office had last heard, before the office had taken a turn. The entry then raised every member's offset. A reading over 2 s old is no longer carried. |
| `short_miscount_fails_mail` | 30 s passed after 9 s | the same | A miscount under 10 s makes no turn late, so the relays' old readings moved ahead with it. The office now forgets them at any sleep that it notices. |
| `two_miscounts_cancel_out` | fails | fails | Open. With no link, one sleep is counted too short, mail is accepted, and another is counted too long. The relays bear out only the sum. Never counting a sleep for unstamped mail would end this, and let mail leave late after every true one. |

The two jumps were found by asking of each stated cost whether 0.7 had it, and of each new reader of a clock whether it can run before the office's turn.
A commit that falls between a jump and that turn still sees the jump, as in 0.7. So does a leader's log.

The claim that no design helps `miscounted_sleep_with_no_link` holds only for answers that are given before the link returns. The office then knows enough to correct the row, [and now does](#correcting-the-dates).

Nothing was found by these:

- Eight true sleeps, false sleeps and kills in a random order with no link, with a key and a deadline before each (`sleeps_and_restarts_keep_deadlines`).
- The hold at a starting member, under four senders at another. Its first `accepted` came 0.15 to 0.23 s after it served, against 0.16 to 0.22 s in 0.7. The others' longest wait was 0.12 s, against 0.13 s. That is six restarts each, on loopback.

The simulator's members now put the time that they have heard on each command.

## A second look for deadlines that never pass

Another independent tester (a model) paused plain offices and three members for 13 s, and ran each case on 0.7 too.

| case | a deadline of 25 s passed after | on 0.7 |
| --- | --- | --- |
| With a link, also with a kill at waking | 25 s | 25 s |
| With no link, members | 28 s | 28 s |
| With no link, a plain office | 42 s | 30 s |

The last is the price of doubting a gap: it counts only once the relays answer. No mail whose deadline had passed in the pause left when the link returned.
After a pause of nine days, that also held across a kill or a stop. The exception, as on 0.7, is mail that was accepted by a start which had never heard the time. It arrived a day late, as the fault model says.

## Correcting the dates

When the relays have told the time, what they do not bear out of a sleep comes off the dates of the mail that was accepted after it. That is the sum which deadlines already use, so it took one more line in `count`.

| option | verdict |
| --- | --- |
| Correct `accepted_at` as it is read | Not built. The audit, the page and the history each read it, and the error would have to be kept for ever. |
| Move the rows that await a deadline, as deadlines are moved | Not built. Mail that was cancelled meanwhile would keep its date. |
| **Move the rows by their order, up to the last of that start** | Kept. A later start dates mail by another clock. A row that was settled and already packed into the history is missed, which takes hundreds of cancels with no link. |
| Also move dates forward, when the relays show more time than was counted | Not built. The machine may as well have been paused after the mail, and a right date would then become wrong. |

## Two miscounts that cancel out

This went to the fault model. History A: a sleep of three hours counts as none, mail with a deadline of two is accepted, and a short sleep counts as three. History B: the mail is accepted, and one true sleep of three hours follows.
B must fail the mail and A must not. We keep B: mail that leaves after its deadline can mislead, a failure is said aloud, and A needs two opposite faults.

A second reader (a model) tried to refute that the two look the same, and **succeeded against the script,** which left the wall clock right. A design that compares the two clocks would have passed it. But Linux adds the same amount to both at a resume,
so the script now shifts both, and the reader found nothing else: a count of suspends fails, since B may have had a short one first. It noted that the failure carries no mark of this doubt. Each failure after a true sleep with no link would need one.
