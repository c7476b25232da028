# Removing operators that are cut off makes a second quorum

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** The side with two of five operators removed the other three. Both sides then confirmed their own rules, and the far one wrote to a
seized key.

**Cause.** A charter is judged by the quorum that it makes itself.

**Fix.** None yet.

**Test.** `tests/bugs/admin/removal_makes_second_quorum.py`, expected to fail.

**Tried, and wrong guesses.** Argued, and not built. Asking for the earlier charter's quorum too would never again say "Published" once most operators
are really gone, and nothing tells gone from cut off. Removal one at a time evades a check of two charters. The way to try is to refuse such a removal
unless the root says that those relays are stopped.
