# Mail that became overdue before the time was heard stayed so for years

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Mail was accepted and cancelled with no link, and its recipient never returned. It still read `overdue` after 1,000 days.

**Cause.** Only an expiry turns a deadline in running time into one in network time, and it looks at no overdue mail. So the 90 days counted only the hours that the office ran.

**Fix.** The first review of a silent recipient converts it.

**Test.** `the_90_days_count_time_switched_off_though_the_mail_became_overdue_before_the_time_was_heard`. The tester's script failed on the code before, and passes.

**Cost.** None. The time off before that first review is not counted, so the wait can be longer, and never shorter.
