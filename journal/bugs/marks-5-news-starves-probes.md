# On a very thin uplink, news for relays uses up the allowance for probes

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** At 56 kbit/s, with a small send every 15 s, first mail for offices that came back waited 51 s, where it had waited 17 s.

**Cause.** Telling relays of each start's sends, which shows a rollback, takes 88% of that allowance.

**Fix.** News is charged at most a quarter of the allowance. That changes nothing from 128 kbit/s up.

**Test.** The simulator's `news_for_relays_leaves_probes_most_of_their_part_of_a_very_thin_uplink`, which counts bytes, and failed before. The tester's run was not repeated.

**Cost.** Below 128 kbit/s, probes and news together can pass their 32nd of the uplink, by up to 0.7 kbit/s.

**Set aside.** Telling the relays more rarely on a thin line, which would miss longer rollbacks.
