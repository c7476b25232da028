# One unreadable sector made the whole inbox unreadable

**Found by.** An independent tester (a model).

**How it showed.** Lists, claims and `recv` failed for good, though the sender had a good copy.

**Cause.** Only a wrong checksum counted as damage, so the message was never fetched again.

**Fix.** As [in the outbox](store-3-bad-sector-stops-outbox.md). It is then marked, listed as damaged, and fetched again.

**Test.** `tests/bugs/damage/bad_sector_stops_inbox.py`.

**Cost.** Requests that touch it get 500 for the first 10 s.
