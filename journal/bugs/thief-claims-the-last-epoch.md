# A thief claims an office's last epoch

**Open.** Found by the developers (models).

**How it shows.** A store that is new or restored can claim no epoch until the office has a new key, which a theft calls for anyway.

**Weighed, and not built.** A bound on the step from one epoch to the next. The roster keeps only the highest claim, and must not depend on the order of statements.
A node that had missed some claims would refuse what the others hold, and a new one has nothing to step from.

**Test.** `after_a_thief_has_claimed_the_last_epoch_the_same_key_claims_again` is expected to fail.
