# An unreadable sector of `commits` stopped the office

Found by an independent tester (a model), and fixed.

Each start and each repair ended with `Input/output error`.

**Cause.** A slot that failed its checksum counted as none, but a slot that could not be read was an error.

**Fix.** Both count as none. A lone store writes its slots in whole blocks, since the kernel must read a block that is written in part.

**Test.** `damage/unreadable_sector_of_commits_stops_the_office.py`
