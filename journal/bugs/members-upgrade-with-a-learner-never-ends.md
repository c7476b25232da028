# An office with a learner cannot be upgraded

**Found by** an independent tester (a model).

**How it showed.** Four members of 0.5 were stopped, and started with the new version. None served, and 0.5 then refused the voters' stores.

**Cause.** A learner in doubt got no verdict, since it leaves a new era to the voters. So it got no plan for its upgrade either. The voters upgraded, and then waited for it to.

**Fix.** An upgrade draws no era, so a learner takes its verdict as a voter does.

**Test.** `upgrades/upgrade_with_a_learner_never_ends.py` and `upgrades/offices_of_every_size.py`.
