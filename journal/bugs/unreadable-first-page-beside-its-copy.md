# An unreadable first page stopped the office, though the log had that page

Found by the sweep over bad blocks, and fixed.

The start ended with `Input/output error`.

**Cause.** Mending read that page from the log, and so saw nothing wrong. SQLite reads the start of the file in any case.

**Fix.** The log's copy is written over it.

**Test.** `damage/no_bad_block_costs_mail.py`
