# An unreadable sector in the log's unused part stopped the office

Found by an independent tester (a model), and fixed.

Each start and each repair ended with `Input/output error`.

**Cause.** Mending looked only at the frames that the sums cover, and a start reads the whole file.

**Fix.** An unreadable block beyond the last confirmed commit is written as zeros.

**Test.** `damage/unreadable_sector_past_the_logs_end_stops_the_office.py`
