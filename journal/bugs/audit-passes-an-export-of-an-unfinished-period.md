# An export that was made before its period ended passes the audit

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "An export fails the audit, and its office counts as missing, if it does not cover the period or was made before the period ended" (docs/operations.md).

**Trigger.** Plain use. It is exported and checked on the same day, such as the month's last.

**How it shows.** An export with 1 of the period's 6 ledgers passes as "signed" for the whole period, and nobody is missing. By hand, exports for 1 to 31 January passed on 9 January. 3 of 3 runs. Control passes.

**Cause.** `period_fault` (`src/inspect/audit/report.rs`) has `&& *day < Day::today()`.

**Fix.** That condition is gone, and `export` says that such a file will not pass. With no `--until` at the check, an export is held to its own. To check the mail so far, export with no `--until`.
Six scripts exported today with `--until` and expected a failure for another reason. They would now have passed whatever happened, so they give `--from` alone.

**Test.** `audit_passes_an_export_of_an_unfinished_period.py`.
