# After a sleep or a stall, an office dates mail by its own clock

**Found by.** An independent tester (a model). It is open, and came with [the fix for miscounted sleeps](../who-decides-the-time.md): 0.6 passes both scripts.

**The promise.** Dates go by network time, and the promises hold when clocks are wrong.

**How it shows.** An office's clock is a year ahead, and it has heard the time. It is stopped for 15 s, on a line with a round trip of 200 ms. A note that came meanwhile has a `received_at` a year ahead, with no mark.
A note that it accepts after a sleep, before its link is back, has such an `accepted_at`, also once it is delivered.

**Cause.** `DoubtClock` leaves the store with no network time, so it takes the machine's. `DateCheck::holds` lets mail through while the time is unknown, before it asks `time_may_be_behind`.

**A fix to try.** Hold arriving mail after a sleep until the relays have answered. Date accepted mail by the offset from before the sleep, or correct its row when it is stamped.

**Tests.** `clocks/short_sleep_misdates_received_mail.py` and `clocks/sleep_misdates_accepted_mail.py`.
