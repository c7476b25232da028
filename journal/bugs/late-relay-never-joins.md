# A new relay cannot join once all relays in its roster are replaced

Found by a reader of the code (a model), beside [the same bug of offices](late-office-never-joins.md).

**Cause.** Only offices dialled the operators' seeds.

**Fix.** A relay that has no link to another operator dials a seed. A network with no seed gives it no address that is still true, so there it needs a fresh roster.

**Test.** `roster/late_relay_never_joins.py`
