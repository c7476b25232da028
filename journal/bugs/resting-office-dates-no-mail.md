# An office at rest did not date its mail

**Found by.** An independent tester (a model).

**How it showed.** An office [at rest](../rest.md) accepted mail for one that was off. It crashed a minute later, and was off for 8 days. The mail then arrived a day after its deadline.

**Cause.** Mail with a deadline of 7 days or more is left to the usual pings to date, which takes about 20 s. Only a share ended the rest, and none moved. So the mail had no date until something else needed pings, such as the hourly renewal of network time.

**Fix.** An office does not rest while mail awaits its date. Ending the rest for the usual 30 s would not do, since jammers can make a date need 13 pongs.

**Test.** `a_resting_office_pings_until_it_has_dated_its_mail`. Showing it on real processes takes over five minutes, because each order for beats comes with a ping, so that script is not kept.
