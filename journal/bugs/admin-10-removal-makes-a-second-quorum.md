# Removing operators that are cut off makes a second quorum

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** The side with two of five operators removed the other three. Both sides then confirmed their own rules, and the far one wrote to a
seized key.

**Cause.** A charter is judged by the quorum that it makes itself.

**Fix.** In part. A running office that has relays and no quorum refuses the removal of an operator. If it has a quorum, the far side has none, and
never gets one from a charter that it has not seen. `--removed-are-stopped` is the way out when they are really gone.

**Test.** `tests/bugs/quorums/removal_makes_second_quorum.py`. What is left: `rebuilt_side_has_second_quorum.py`, expected to fail.

**Cost.** One flag, in a disaster.

**Tried, and wrong guesses.** Asking for the earlier charter's quorum too would never again say "Published" once most operators are really gone.
Removal one at a time evades a check of two charters, so the office refuses any. The first version also refused an office with no links, which is how
one that was away for a year catches up from a file. Relays could keep the old quorum until it had shown the new charter, as a replicated log does,
but a relay that restarts or is new cannot know that it was not shown.

**What is left.** The check needs a running office. A charter that is put into a stopped node passes, and so do operators who replace or remove the
relays that they cannot reach. To the near side, a far side that runs and one that has burnt down are the same, and the same signatures must revive it
in the second case. So only someone who knows that the far relays are stopped can make that safe.

**A further reader (a model), on that argument.** Does not stand, in part. It stands that only a person can know that the far relays are stopped. But
on the test's path nobody is asked. `roster update` saves the charter into a stopped node with no check, and so does an office with few links. Fix: on
both paths, refuse a charter that newly removes an operator with relays, unless `--removed-are-stopped` is given. Let an exported roster say that its
office saw the removal published, and take such a file without the flag. An office that was away for a year then catches up as now. The cost is one
flag, or a fresh export. A network whose operators are really gone can still be revived, so no promise breaks. A false word from the operator, and the
replacing of relays that are only cut off, remain.

**Second fix.** As the reader said. The check moved from the command into the office's API, which had passed any removal, and a stopped node's
`roster update` makes it too. The test is `tests/bugs/roster/removal_passes_unasked.py`, which failed on the code before. It costs a flag where a
stopped node is given a removal that is already published, and such a node fetches it by itself once it runs.

We did not let a file say that its removal is published, since that changes the format that 0.4 reads. A node that was away for long is told apart
by its roster instead: no more of its relays are still listed than there are jammers. The first version asked whether it had links, which is also
true of an office on a small side.

**What is left now.** A new node's first roster is not checked, since it has nothing to compare with. An office is still confirmed in the first
seconds of a cut. And operators can replace or vacate relays that are only cut off, which `rebuilt_side_has_second_quorum.py` now shows. That one
has no fix: a new relay publishes its own enrolment, and its signatures are the same whether the old one is dead or cut off.

**A later reader (a model), on the last argument.** Does not stand, in part. Only a person can know that relays are stopped, but again the test asks
nobody. It vacates slots and hands that to HQ, which has no quorum. `may_make_second_quorum` counts only removed operators, so this passes. Fix: at a
node with no quorum, ask for `--removed-are-stopped` also when a roster vacates or replaces relays. Make `operator replace` ask too when no confirmed
node answers it, before the new relay starts. Ordinary churn has a quorum and is not asked. The cost is one flag in an outage, where unattended
replacement then waits, so P165 needs that exception. A false word from the operator remains.

**Third fix.** A running office with no quorum now refuses a vacancy too, without the flag. The test is `tests/bugs/roster/vacancy_passes_unasked.py`,
which failed on the code before. It costs that flag, when relays are vacated in an outage.

We did not follow the reader for `operator replace`. The new relay publishes its own enrolment, so an office's refusal would stop nothing. And the
outside check replaces relays through offices that are merely off the line, as an unattended script would. Nor can a stopped node refuse vacancies,
since it cannot tell them from those that were published while it was off. `rebuilt_side_has_second_quorum.py` now takes that path, and is still
expected to fail.
