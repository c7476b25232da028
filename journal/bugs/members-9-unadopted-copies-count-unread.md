# `failures_to_spare` counted unadopted copies that nobody had read

**Found by.** An independent tester (a model), on real processes of 0.4.0.

**How it showed.** During adoption one member restarted with `bodies` zeroed. The other two were wiped in turn, each at `failures_to_spare`
1, and 130 to 365 of 400 messages were lost.

**Cause.** The census and the scrub know only the catalog. Content that rows still name in each member's own file was in neither, so it
counted as safe.

**Fix.** While a member has any unadopted content, it reports one copy as the fewest, so no failure is spared and no leaving member goes.

**Test.** `tests/bugs/members/unadopted_copies_count_unread.py`.

**Cost.** After an upgrade from 0.3, or after a plain office has grown, `failures_to_spare` is 0 until all earlier mail has been adopted.

**Tried or weighed.** Verifying that content too would read the same bytes that adoption is about to read anyway, and would need a second
kind of report for a state that passes.
