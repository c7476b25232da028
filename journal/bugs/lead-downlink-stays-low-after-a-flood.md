# A downlink's rate stayed at a third after a flood had ended

**Found by.** The explorer's seed 1073312, once [control frames had grown](weak-27-thief-forges-receipts.md) and its timing had shifted.

**How it showed.** A message waited 17 s against a bound of 14.5. Its recipient granted 119 kbit/s of an idle link of 400, for half a minute.

**Cause.** The rate is held down while a queue drains, and a prompt round of pings ends that. But rounds were judged only beside a measure of arrivals, which needs 96 KiB with no pause. The thief was muted during the drain, and the
lowered rate then left too little to measure.

**Fix.** A prompt round ends a drain with or without a measure.

**Test.** That seed, in `the_seeds_that_found_bugs_keep_every_promise`. It failed with the signatures and without this.

**Cost.** None.
