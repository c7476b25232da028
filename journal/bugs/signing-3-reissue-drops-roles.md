# A reissue dropped the mailboxes and observers that it had not seen

**Found by.** An independent tester (a model), on real processes.

**How it showed.** After a reissue without `--office`, held mail went back to waiting and the fleet view ended. Every command said "Published".

**Cause.** The check for entries that a reissue would drop looked only at entries with a key, and roles have none.

**Fix.** It looks at every entry that is not blank.

**Test.** `tests/bugs/reissues/reissue_drops_roles.py`; `an_observer_that_a_thief_named_ends_with_a_checked_reissue_that_never_knew_of_it`.

**Cost.** A role that a thief gave ends only with a checked reissue or `--as-in`, as an office does.

**Tried, and wrong guesses.** A unit test asked for the bug: it had an unchecked reissue end a thief's observer. A node cannot tell that observer from
the agency's own.
