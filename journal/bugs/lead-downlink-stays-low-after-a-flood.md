# A downlink's rate stayed at a third after a flood had ended

**Found by.** The explorer's seed 1073312, once [control frames had grown](weak-27-thief-forges-receipts.md) and its timing had shifted.

**How it showed.** A message waited 17 s against a bound of 14.5. Its recipient granted 119 kbit/s of an idle link of 400, for half a minute.

**Cause.** The rate is held down while a queue drains, and a prompt round of pings ends that. But rounds were judged only beside a measure of arrivals, which needs 96 KiB with no pause. The thief was muted during the drain, and the
lowered rate then left too little to measure.

**Fix.** A prompt round ends a drain with or without a measure.

**Test.** That seed, in `the_seeds_that_found_bugs_keep_every_promise`. It failed with the signatures and without this.

**Cost.** None.

## Halved for the uplink's queue

**How it showed.** Seed 1748, once [senders told their relays of new mail](record4-5-senders-snapshot-goes-unnoticed.md). A message waited 13 s against 9.2, on a link of 400 kbit/s that was granted 116. That seed had
[misread its link before](known-14-mailbox-replays-after-rollback.md#a-snapshot-of-the-very-last-run).

**Cause.** Both directions were busy, and pings were late. The downlink took the blame since it carried two thirds of its proven rate, and was halved. But a link with a queue carries all that it can.

**Fix.** Beside a busy uplink, the downlink is blamed only if about as much is arriving as it has been seen to carry.

**Test.** That seed, in `the_seeds_that_held_up_a_healthy_pair_keep_the_bound`.

**Cost.** A downlink that slows by up to a third, while the uplink is busy too, is noticed only once the uplink is quiet. A larger fall already was.

**A wrong guess.** That the link had been taken for saturated. Ruling that out changed nothing.
