# A damaged member understated a message's exposure

**Found by.** The developers (models), by reading.

**How it showed.** A member with a bad page of ledgers answered 200 with no `sharings`, and the figures of the first key alone.

**Cause.** Any failed read of a ledger fell back on those figures, even if another member had it.

**Fix.** Such a member answers 503. So does one whose database a snapshot has just replaced, and which has yet to fetch that history.

**Test.** `damage/damaged_member_understates_exposure.py`. The case of the snapshot has none.

**Cost.** Those 503s, until it has its copy. An office of one machine still gives the first key's figures if a ledger is lost.
