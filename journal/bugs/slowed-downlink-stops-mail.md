# A downlink that slows sharply can bring no mail for minutes

**Open.** Found by an independent tester (a model). 0.6.0 has it too.

**Promise.** An office's rates are "measured" (docs/operations.md), and fall when pongs are late (docs/internals/links.md). The list of waits does not have this one.

**Trigger.** An office with no declared rate is receiving a backlog. Its downlink falls from 20 Mbit/s to 1, with 240 ms of queue. Its uplink is idle. TCP is BBR.

**How it shows.** The line stays full, and in about half of the runs next to no report of 200 KB arrives for 90 s. The longest that we saw was 130 s. A line that is as thin from the start brings 19 a minute.
Nothing is lost. With 100 KB of queue, and in the other runs, mail moves again after 30 to 40 s. All runs were on a busy machine.

**Cause.** Pings were spaced by bytes, for the old rate, so the first round after the fall ended 10 to 13 s later. About 4 MB leave in the first 10 s, which takes the line half a minute. The office's live links fall from 96 to under 50. Its sender then rescues mail, about 20 times, so more shares join those that are queued.
And `Downlink::review` in `crates/protocol/src/link_manager/rates/downlink.rs` takes no lossy round for a full link, and behind a short queue most rounds are lossy.

**Fixed in part.** One run in five still fails. While under a quarter of the proven rate arrives and pongs are late, a ping goes every 60 ms. We had blamed only the lossy rounds, until a trace of the rounds showed the gap.

Later the rate was made to [fall without a round](../rates-come-back.md#a-downlink-that-falls-from-20-mbits-to-1). That cures the simulator's case, and not the real one.

**Tried, and undone.** Counting lossy rounds that last as a full link. Mail on a lossy, jittery link then stayed undelivered: `links_that_are_late_by_turns_are_not_taken_for_silent`.

**Test.** `slowed_downlink_stops_mail.py`

## Seen beside it

A downlink that rises from 1 Mbit/s to 20 beside a full uplink of 1 Mbit/s brought no more mail in the next 150 s. With an idle uplink, it brought 20 times as much within 20 s. That is so in 0.6.0 too:
[the fix for a low start](downlink-never-rises-beside-a-busy-uplink.md) covers only thinner lines. It has no test.
