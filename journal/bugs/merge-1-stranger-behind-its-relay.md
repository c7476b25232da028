# A new key never got in at a relay that was ahead

**Found** by the simulator's `a_successor_gets_in_though_its_roster_starts_with_an_outdated_update`, once the roster had become a set of statements.

**Cause.** Copies first come level at a signer's highest version, and only then compare the rest. A relay that had a later statement, but not the
enrolment, was ahead, so the new office sent it nothing. A member would have caught up and then compared. A stranger may ask nothing, so it never did.

| option | verdict |
| --- | --- |
| Compare all ranges whenever the asker is ahead | Every node that lags by one churned relay would send what has been overtaken. Not built. |
| Always send the own enrolment | Up to 48 offices more in each answer, for a rare case. Not built. |
| The asker says that it does not know the key | One field of `Sync`. Chosen. |
