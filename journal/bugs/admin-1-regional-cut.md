# A cut through the operators leaves a quorum on both sides

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** Each operator had half its relays in a region that was cut off. 70 s after "Published", an office there sent to a seized key, under
the rules from before a merger.

**Cause.** We assumed that cuts run between operators, so any two relays cast all of an operator's votes. Relays have sites, and a region's cut is an
ordinary one. K25 is thus only partly fixed.

**Fix.** None yet.

**Test.** `tests/bugs/admin/regional_cut_has_two_quorums.py`, expected to fail.

**Tried, and wrong guesses.** Argued, and not built. A majority of each operator's relays means about 300 links for each of 600 relays. Votes that
belong to fixed relays, five to an operator, would need 34 of 60 and bear 26 faults. But each voter then has some hundreds of links to relays, and an
office that publishes must link to the voters, which it does not today. That is the way to try.
