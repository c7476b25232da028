# The advice for a damaged database threw sound copies of mail away

**Found by.** An independent tester (a model), who lost 7 and 9 of 30 messages while curing another bug.

**How it showed.** One of three members was gone. Another had a damaged database, and the operator moved its `data` aside, as its message and the guide said. All mail that lay on just those two then failed as
`corrupt`, though the folder that was put aside had sound copies.

**Cause.** The advice dated from when every member held every body. And no safer step existed: a member refused to start with `bodies` and no database.

**Fix.** A member whose `data` has only `bodies` starts with an empty database, and takes a snapshot. Its catalog lists the copies, which count once the member has read them. The three messages that told the operator to
start without `data`, and the guide, now say to leave `bodies` there. A plain office still refuses such a folder.

**Test.** `tests/bugs/damage/damaged_database_costs_copies.py` follows whatever the member says. It lost 10 of 10 on the code before.

**Cost.** None.

**Weighed.** The member could set its database aside by itself. But SQLite reports a read error as it does a bad page, so an outage of shared storage would have every member do that at once.
