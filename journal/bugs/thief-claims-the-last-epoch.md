# A thief claims an office's last epoch

**Open.** Found by the developers (models).

**How it shows.** A store that is new or restored can claim no epoch until the office has a new key, which a theft calls for anyway.

**Weighed, and not built.** A bound on the step from one epoch to the next. The roster keeps only the highest claim, and must not depend on the order of statements.
A node that had missed some claims would refuse what the others hold, and a new one has nothing to step from.

**Test.** `after_a_thief_has_claimed_the_last_epoch_the_same_key_claims_again` is expected to fail.

**Why no design ends the harm while the key is in force.** In one history an office loses its disk and starts with only its key. In the other a thief starts with that key, while the office is off. Every node sees the same.
The first must be able to overtake all earlier mail, or a wiped office could never send. So the thief can too, and promise 4 then fails the office's waiting mail as `superseded`, as often as the thief likes and however epochs are numbered.

That does not cover one thing: with the last number, a single act lasts until the key is replaced. A bound by network time would end that. It was not built, since nodes with different clocks would hold different rosters, and a thief could choose that.
