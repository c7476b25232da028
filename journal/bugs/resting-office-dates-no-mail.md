# An office at rest does not date its mail

**Found by.** An independent tester (a model). It is open.

**How it showed.** An office [at rest](../rest.md) accepted mail for one that was off. It crashed a minute later, and was off for 8 days. The mail then arrived a day after its deadline.

**Cause.** Mail with a deadline of 7 days or more is left to the usual pings to date, which takes about 20 s. Only a share ended the rest, and none moved. So the mail had no date until something else needed pings, such as the hourly renewal of network time.

| option | result |
| --- | --- |
| Do not rest while mail awaits its date ("Ping until accepted mail is dated, also at rest", reverted) | Cured it in 10 of 10 runs. But 72 held messages then cost 314,527 bytes, and `held_mail_costs_little_more_than_an_idle_link` allows 290,000. |
| The same, unless the budget is spent | Not built. The bug would stay for such an office. |

**Test.** `a_resting_office_dates_its_mail`, which is expected to fail. Showing it on real processes takes over five minutes, because each order for beats comes with a ping, so that script is not kept.
