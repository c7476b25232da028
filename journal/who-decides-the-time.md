# Who decides the time

## The problem

[Deadlines](deadlines.md) rest on three bounds. Testers broke each with one ordinary fault.

| assumption | what broke it |
| --- | --- |
| At most six of the first 13 answers are wrong. | The nearest operator gives ten of them, [ahead](bugs/nearest-operators-clock-fails-mail.md) or [behind](bugs/operator-in-1970-fails-new-mail.md). |
| Running time only loses time. | A [miscounted sleep](bugs/miscounted-sleep-fails-mail.md), and members that [counted one twice](bugs/members-count-a-sleep-twice.md). |
| An office hears the time before it can send. | [A far line](bugs/far-line-sends-expired-mail.md). Nothing enforced it. |

## The design

**Relays.** `Consensus` is the one place that weighs clocks. A bound counts if more than six relays outside any one owner give it. The time is known once the lower and
upper bounds meet, which takes 13 readings if they agree and are spread, and more if they are not.

| option | outcome |
| --- | --- |
| Expire nothing until the links have settled | Not built. The stamp from 1970 would still be written. |
| Take only a few readings from each operator | Not built. Two operators can carry a safe plan, and would never give 13. |
| Wait until the bounds meet | Chosen. With two owners that differ they never do. So with as many readings as a safe plan has, the present is the lower bound and a stamp the upper, which is late and never early. |

A stamp that agrees with the office's own time still needs only seven answers, from two owners. An eighth would cost every message a ping. To make that stamp early, the
office must have been paused with all its clocks, and one operator's relays and a jammer must both be behind by that very pause.

**Sleep.** A turn that comes over 10 s late is taken for a sleep. The office drops its readings, and `DoubtClock` takes the gap out of the stored offset, so that a restart does not believe it either.
Running the store on the monotonic clock was not built: it would make every sleep a pause, with early dates and late deadlines. It has been [since](two-clocks.md).

**Members.** Two entries' stamps must be no further apart than the time between them. So a follower sets its clock by each entry, takes only the leader's pulse, and goes on
from the last entry when it leads. Ignoring the others' pulses alone would leave the jump to the next election. A new leader that stamps the old time until it has caught up was written and dropped: its next stamp jumps.

**Waiting.** While the time is unknown, an office opens no parcel, and if it has stamped mail it sends none.

## The sweep

`cargo test -p splitmesh-lab --test sim clocks:: -- --ignored` runs 172 cases: 18 wrong clocks and far lines, five ways of being away, and a return before or after the deadline. CI runs 30.
Before the fixes 83 failed, and now none does. They showed the same faults at recipients, which skipped sound held mail and delivered expired mail.

18 of the 83 had a wrong expectation. The shares of a direct try left in time, and waited out their recipient's sleep in a socket. Only sealed mail carries its deadline, so
that mail arrives late. The sweep now drops those shares.

It has no members, and no timers that go by running time: idempotency keys, leases, uploads and history.

## Costs

- One new command. No frame or stored row changes.
- After a sleep or a stall of over 10 s, mail waits for a round of pings and a commit.
- A laptop that sleeps with no link reports a stamped message's failure late by that sleep, or when it next has a link.
- Mail that has no date after 22 s costs up to eight pings.

## What is left

A miscounted sleep still fails mail that has no stamp, since it was accepted with no link or in the last 22 s (`miscounted_sleep_fails_undated_mail`). It also shortens the
timers that go by running time. Leaving the sleep out of those deadlines was not built. It would swap a rare failure that is reported for a late delivery in plain use: by any laptop that sleeps and then shuts down with no link.
