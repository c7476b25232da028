# An office that has heard of its own successor cannot start

**Found by.** An independent tester (a model).

**How it showed.** `delegate succeed HQ --office HQ` at an office of three members. After the next restart none served, so its inbox could not
be read and no backup could be taken. No one member held all the mail for `key adopt`.

**Cause.** An office found its id by the entry's present key alone. A revoked office still has that, and one with a successor does not.

**Fix.** It is found by a former key too, at a start and in an audit's export. It then runs as a revoked office does: it dials no relay,
accepts nothing, and shows its mail.

**Weighed.** Refusing to publish through that office. That could hold up a revocation, and the office can hear the news from relays anyway.
The command still says "Not published yet" there, since the office has lost the links by which it would tell.

**Test.** `tests/bugs/reissues/succeeded_members_cannot_start.py`.

**Cost.** None.
