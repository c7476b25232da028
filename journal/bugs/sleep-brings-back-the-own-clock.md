# After a sleep or a stall, an office dates mail by its own clock

**Found by.** An independent tester (a model). It came with [the fix for miscounted sleeps](../who-decides-the-time.md): 0.6 passes both scripts.

**The promise.** Dates go by network time, and the promises hold when clocks are wrong.

**How it shows.** An office's clock is a year ahead, and it has heard the time. It is stopped for 15 s, on a line with a round trip of 200 ms. A note that came meanwhile has a `received_at` a year ahead, with no mark.
A note that it accepts after a sleep, before its link is back, has such an `accepted_at`, also once it is delivered.

**Cause.** `DoubtClock` leaves the store with no network time, so it takes the machine's. `DateCheck::holds` lets mail through while the time is unknown, before it asks `time_may_be_behind`.

**Fix.** `Header::date` is now the store's one source of dates. After a sleep it goes on from the time that this start last heard, and takes only the sleep's length from the machine. Deadlines do not use it. A miscounted sleep still misdates what is stored before the relays answer, as in 0.6.

**Tests.** `clocks/short_sleep_misdates_received_mail.py` and `clocks/sleep_misdates_accepted_mail.py`.
