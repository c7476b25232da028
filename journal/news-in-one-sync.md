# Many offices' news under one sync

**Problem.** An office tells 25 relays how far its store has got, at most every 30 s, and each relay synced each piece. That was 4.5 of a message's 23 syncs.
[Syncing all news within 5 s](bugs/relays-power-cut-hides-rollback.md) had let a power cut at the relays hide a rollback.

**Decision.** The office says how long its news may wait, in an optional field of `Hello`. A relay saves all that waits when the first piece is due.

## Why no promise is weaker

- Only the news that ends a quiet spell can show a rollback to that spell. A copy from any other time is unwitnessed after a crash, whatever the relays say. So first news, a start, pressed news and the news of a stop carry no allowance.
- Repeated news could always wait 30 s at the office. Its allowance is what is left of those 30 s, counted from the oldest untold change. So each change is on the relays' disks within the same bound as before, though the usual one is up to 5 s later.
- A relay saves what waits when the office's link ends, and when it stops itself. If it is killed, the office tells it again on the next link.
- A relay of 0.7 skips the field, and an office of 0.7 sends none. Either way the news is synced at once.

## The options

A script played the mission's traffic for 3,000 offices and 600 relays through each rule for 300 s, and counted from the 60th second. It gives today's 4.5. **These are a model's figures.** A sync takes 1 ms, and news reaches a relay within 50 ms, unless the row says otherwise.

| rule | syncs a message | most frames of news in a second |
| --- | --- | --- |
| Each piece at once | 4.51 | 12,500 |
| Repeated news on a common tick of 30 s | 1.90 | 73,300 |
| The same, where paths and clocks spread it over 300 ms | 4.22 | 73,300 |
| The same, with syncs of 20 ms | 0.27 | 73,300 |
| **The relay waits as long as the office allows, up to 5 s** | **0.73** | 12,500 |
| Up to 1 s; up to 30 s | 0.99; 0.73 | 12,500 |

A tick gains only where pieces arrive within one sync of each other, and the mission's paths differ by 300 ms. Its burst is about as many frames as the mail has in a second, which a forwarder at 80% cannot take.
A tick of its own for each relay would have no burst, but the same poor gain. So neither was built.

Only 2% of rounds are first news in a running network. But in a run of 40 s every office has one, so there the model gives 3.85 for 5.91.

## What the wait costs

An independent tester (a model) snapshotted two offices between two rounds of news, and cut the power of both and of all relays 2 s after the next round. **Release 0.7 then warns `store_rolled_back` and claims an epoch, and this one does neither.**
The start is unwitnessed instead, so collected mail came again marked, and both audits showed their doubt. With the cut 12 s after the round, both offices warned.

Release 0.7 is as silent if the cut comes just before the round. So the time in which such a cut hides a change is up to 5 s longer, and still ends within 30 s of the change. It takes 19 of the 25 relays, before the office's links have closed.
No unmarked repeat was found. With 0.7's relays, its offices, or half of its relays, a cut after the 30 s hid nothing. Members were not tried.

**Test.** `tests/bugs/rollbacks/unsynced_news_repeats_nothing_unmarked.py`
