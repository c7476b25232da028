# Stock came to offices that did not want it, and wrong stock spoilt repairs

**Found by.** An independent tester (a model), in the simulator. It set out to show that masked stock leaks, and found no leak.

## An office could not refuse stock

**How it showed.** Six messages of 250 KB to an office on 2 Mbit/s with `key_ahead = false` brought it 371 KB of stock: 10.7% more bytes, and no shorter wait.

**Cause.** The setting stopped only what the office sent. A monthly budget stopped stock only once it was spent.

**Fix.** With either, the office sends none and offers no room. Stock never saves bytes, so a metered link can only lose by it.

## Wrong stock spoilt the repairs too

**How it showed.** Two copies of a memory image give the same columns to different batches. With the other copy's rows at the recipient, a message of 10 KB
took 7 repairs, a rescue and 6.6 s. Nothing wrong was delivered.

**Cause.** A repair names its stock, and the recipient took the same columns each time.

**Fix.** The recipient takes a column once. One repair is enough.

## What is left

A pair that stops soon after it has earned stock pays for it. The stock is at most about a quarter of what the pair sent. Nothing tells a sender which message is the last.

| on 2 Mbit/s | more bytes | mean wait without stock and with it, in ms |
| --- | --- | --- |
| 6 of 250 KB, 3 s apart | 10.7% | 2,371 and 2,371 |
| 8 of those | 8.0% | 2,369 and 2,047 |
| 40 of those | 2.5% | 2,365 and 1,270 |
| 100 of 4 KB, 2 s apart | 0.7% | 85 and 74 |

By reading, both offices keep a batch until all its columns are spent. So a stolen image also bears on the hour before it, as the threat model now says.

**Tests.** The simulator's `stock_faults`, the rank test `an_image_shows_nothing_between_whichever_draws_it_is_taken`, and the planner's `stock_never_takes_a_plan_away_or_spoils_it`.
