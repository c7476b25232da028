# A downlink that began too low never rose beside a busy uplink

**Found by.** The explorer's seed 1748, once offers had grown and its timing had shifted.

**How it showed.** A message waited 10.5 s against a bound of 9.2. A link of 400 kbit/s was granted 177.

**Cause.** The first guess was 236. The link then carried 399 for over 2 s, but what arrives counted only up to the rate. And the rate rises only after a prompt round of pings, which the uplink's queue prevented.

**Fix.** A measure that lasts 2 s or more proves five sixths of itself, up to twice the rate. Only links of about 450 kbit/s or less have measures that long.

**Tests.** That seed, in `the_seeds_that_held_up_a_healthy_pair_keep_the_bound`.
