# An office at rest left a trickle of mail undated

**Found by.** An independent tester (a model), while trying [the fix for a single message](resting-office-dates-no-mail.md).

**How it showed.** An office at rest accepted a note every 3 s for one that was off, crashed, and was off for 8 days. Notes from a minute before the crash arrived after their deadline, in 8 runs of 10.

**Cause.** An inquiry covers only the mail before it, and was answered with news that leaves every 30 s. So later mail waited for two rounds. The resting office's own pings waited for a silence that each new inquiry began again.

**Fix.** One timer takes the place of those pings. Once any mail has gone 22 s without a date, the office asks for all of it, at rest or not.

**Test.** `clocks/trickle_at_rest_stays_undated.py`, and the simulator's `a_resting_office_dates_all_its_mail_within_half_a_minute`.
