# Rust tests that failed by chance

Two of CI's runs had failed in a Rust test that passes elsewhere. So the tests with real time, threads and disks were read and looped on a busy machine (32 cores, load 150 to 500), and the seeded ones were checked for being so.

## Causes

| test | cause | change | failures before, and after |
| --- | --- | --- | --- |
| `held_mail_is_listed_without…` | A row holds three running times, whose nanoseconds are varints. A quick start gave 22 pages of 92, and a slower one 24 of 96, against a bound of a quarter. | The clock is stopped. The backlog is twice as long and the bound a seventh: it reads 23 of 189, and one more span would make 29. | 44 and 0 of 150 |
| `the_disk_is_blamed_only_for…` | `tracing` caches whether an event is wanted. While there is one subscriber, it asks only the thread that first reaches the event, and a neighbouring test has none. | A global subscriber that discards | 30 and 0 of 150, beside those neighbours |
| `a_failed_read_of_a_queued_message…` | Of the five pages that the load read, four came from the WAL in every run, and the third in 6 runs of 12. | The message is stamped and the WAL copied before the start. The repeats and the 3,600 other messages are gone. | no fault struck in 6 of 12, and 0 of 48 failed |
| `bytes_both_ways_agree…` | The count was read before `ss`, which walks every process while the links stay busy. | It is read on both sides of `ss`, within the same 5%. | never seen: the gap reached 1% |

The third test meant to push a row out of the WAL with other mail. But a start stamps the deadlines of waiting mail, which writes those rows again. By its place, the page that varied is the leaf of the index by queue. That would follow the order of two blinded columns, which a store's random key decides. This last step was not shown.

## Are the seeded tests deterministic?

A preloaded library counted each test's allocations and their bytes, in two runs. A run that takes another path differs by thousands.

| tests | compared | outcome |
| --- | --- | --- |
| `flow`, `roster`, `placement`, `protocol`, `hostile`, `sharing` | all | equal, but for one allocation of the harness |
| the lab's `sim` | 100 of 528 | the same |
| lockstep | one seed's trace, 141 times | equal. Its fingerprint is also the same on one core and on 32, and from another folder's build. |
| the group's simulator | all, and the logs of 610 seeds three times | **9 seeds vary**, all among the 160 whose rounds overlap |

tokio wakes the watchers of a channel in a random order. The scheduler sorts tasks for that reason, but futures in one `FuturesUnordered` are polled as they were woken, which is the likely cause. A seed for tokio needs its unstable build. Each of the nine had only 2 to 7 different runs in about 45, and passed 60 of 60, so they were left.

## Loops

Apart from the above and the two below, none failed: 8 runs of `tests/commands`, 5 of the API's tests, 5 of the lab's on real processes, 10 of the store's, and 26 to 42 of each small program.

For a minute the machine had no threads left. One test of the store, one of lockstep and five cases of the disk's sweep failed with that error. Two more failures had no known cause, and the next section follows them up:

- `a_seed_replays_exactly` of lockstep differed once, across that minute. A traced node that cannot start a thread would take another path.
- One later case of the same sweep waited 90 s for a delivery, and 271 runs of it and its neighbours passed. The workers that had panicked had left relays running, and all test networks have the same keys, so those may have reached a new network. Over 6,000 cases of the whole sweep passed in another process.

## Forcing what a loop does not show

A preloaded library held up any thread for up to 2 s, at one in 2,000 to 6,000 chances before and after its socket and `epoll` calls. That is enough for an election. The newer tests of real processes ran under it.

| test | failed at | change |
| --- | --- | --- |
| `a_local_network_with_members_can_have_short_shares` | `send` was told to try another member, in 1 run of 30 | It repeats the send under one key while the exit code is 3. |
| `keys_cursors_and_claims_hold…` | 503 in place of 409, in 1 run of 7. With that mended, `doctor` lacked a finding in 1 of 11. | It asks the same member again after a 5xx, under one key, and awaits each report of the loss. `Group::leader` awaits a leader. |

The other 30 tests of members passed once under it. Many also take a member's first answer, so a leader that stands still for a second at that moment can still fail them.

**Lockstep's replay** is explained. `clone` is left to Linux, and a node that exits with an error is started again. With one failed start of a thread, the seed passed with another trace. Files born at nanoseconds of 2, 3, 4 and 5 bytes gave one trace.

**The sweep's undelivered case** is not. None of these brought it back:

| guess | cases | slowest |
| --- | --- | --- |
| Relays have seen the offices' first start, whose stores the sweep deletes | 812 | 7 s |
| The store's or the API's thread cannot start another, one time in three | 189 | 4 s |
| Threads are held up, for at most 0.4 to 12 s at a time | 172 | 45 s |

So held-up threads alone get halfway to the limit, which makes the load the likeliest cause.

Of the store's newer tests, 21 passed 146 runs and 6 slower ones 72, in memory.

## Wrong guesses

- That random keys fed the page counts. It was the clock.
- That the limit lay at 268 ms, where nanoseconds take a fifth byte. A clock stopped at 100 ms already gives 24 of 96, and one at 300 ms gives 23.
- That a file's time of birth, which the totals hold, would make lockstep vary. No trace showed it.

## A second reading

A reviewer (a model) who wrote none of these changes read them.

- **The listing's new bound holds.** A store that reads one more span fails it with 29 pages, and one that ignores the summaries with 189.
- **The failed read, the log's subscriber and the count of bytes are as strict,** by reading. The last is looser only by what passes while `ss` runs.
- **Two tests of members are looser.** They repeat a request that got 503 or exit 3, as the guides tell clients to, and judge the first definite answer as before.
  But `status`, `doctor` and the metrics are now awaited, so one that told of a lost member late would pass. No check as prompt was found that a held-up survivor cannot fail.
