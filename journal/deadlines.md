# Deadlines that are never early

## The problem

Version 0.5 dated mail by the network time that it had last heard. A resumed machine is days behind that, so it dated wrongly and then repaired:
`StepClock` moved the deadlines of mail that "may have been" dated by the old time, one relay's answer released mail for sealing, and a parcel carried
its time left in case both had failed. Each repair was a guess, and testers beat two of them:
[a restart before the step](bugs/record5-3-resumed-and-restarted-expires-new-mail.md), and [a jammer that guesses the pause](bugs/record3-3-resumed-sender-expires-early.md).

## The design

A deadline passes when a lower bound on the present reaches an upper bound on the acceptance, plus the duration.

| bound | from | why it holds |
| --- | --- | --- |
| time since acceptance, at least | running time | A pause, a crash and time off only lose some. |
| the present, at least | the median of the relays' clocks, carried forward by running time | The same. |
| the acceptance, at most | the seventh earliest answer to pings that left after it | One of those seven is honest. |

Every row starts in running time. A stamp moves all rows up to an order into network time, 1,024 for each command. Nothing moves them again.

## Options

| option | outcome |
| --- | --- |
| Store only a duration, and delete running deadlines and the offset, as first planned | Not built. Mail at an office with no link would then never fail, which 0.5 promised and `an_office_that_reaches_no_relay_counts_its_running_time` checks. The offset also dates mail for people. Keeping both meant that no stored row changes, so nothing migrates. |
| Ask for a stamp after every acceptance | Not built. It is 8 pings for each message, and a sync. The pings that keep links alive come every 3 s, so they give a stamp in about 21 s for nothing. |
| Ask before the acceptance, and put the time into the draft | Not built. No unstamped row would ever be on disk, but the API would check and then act. |
| Ask at once only for a short deadline, a parcel or a stop | Kept. The API answers a short deadline once it is stamped, or after 3 s. A snapshot or a power cut just after the answer then changes nothing. |

What went: `clock_steps.rs`, `StepClock`, the parcel's `left_s`, and the members' `SetClock` that counted only until a time and was tried again with
doubling patience. `SetClock` now carries a time and not an offset, so applying it late can only make the clock lag. The product's size is about the same, not 250 lines less as estimated.

## Costs

- Mail that is not stamped before a crash, or before the link is lost and the office stopped, is late by the time off. "Paused, then accepted" and
  "accepted, then off" leave the same disk, so one of the two must be wrong, and late was chosen. In 0.5 that needed a whole start with no link.
- A short deadline costs its send a round trip to eight relays and a second commit. Sends at the same moment share them.
- A message that is still pending at its stamp is written once more.

## Wrong guesses

- That a member may set the clock whenever it likes, since a clock that lags is safe. It is for deadlines, but `sent_at` then jumped back by a day
  (`a_member_that_has_yet_to_hear_of_a_step_in_network_time_does_not_set_the_clock_back`). Now `SetClock` only moves it forward, and only a stamp moves it back.
- That a member's reading of the log's clock is always good enough. One that heard it 60 s late stamped 60 s late. It now begins again when it hears a later reading.
