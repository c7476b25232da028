# A zeroed sector made `repair --lose-mail` give up the whole store

Found by an independent tester (a model), and fixed.

With 1 KiB of zeros in one page, all 100 queued notes were lost.

**Cause.** Each zeroed cell read as a row with the number 0, and the second one failed the copy.

**Fix.** A repair's copy passes over a row whose place is taken, and what it then lacks is counted as any lost row is. The sweep over sectors then found that noise in an index made SQLite report a lack of memory, which also ended the repair. That now counts as a bad page.

**Test.** `members/zeroed_sector_defeats_repair.py`, and `a_repair_gets_past_any_bad_sector_and_reports_each_message_that_it_loses`
