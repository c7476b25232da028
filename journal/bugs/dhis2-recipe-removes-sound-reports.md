# The DHIS2 recipe removed sound reports while that server's database failed

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A mock answered for 5 s as DHIS2 does when an import throws. All 12 reports were rejected.

**Cause.** The recipe rejected on the status `ERROR`, with or without conflicts.

**Fix.** It rejects only for a named conflict, or for a body that `jq` cannot parse. It parses only a body that lies in a file: the rest of a pipe that `curl` had half read would look malformed.

**Test.** `dhis2_outage_rejects_good_reports`, and the sweep `recipes_keep_mail_through_refusals`. No real DHIS2 was run.
