# An office at rest did not date its mail

**Found by.** An independent tester (a model).

**How it showed.** An office [at rest](../rest.md) accepted mail for one that was off. It crashed a minute later, and was off for 8 days. The mail then arrived a day after its deadline.

**Cause.** Mail with a deadline of 7 days or more was left to the usual pings to date, which takes about 20 s. Only a share ended the rest, and none moved. So the mail had no date until something else needed pings, such as the hourly renewal of network time.

The bytes are what 72 held messages add in `held_mail_costs_little_more_than_an_idle_link`, which allows 290,000.

| option | bytes |
| --- | --- |
| No fix | 241,407 |
| Do not rest while mail awaits its date (22d8e10c, reverted) | 314,527 |
| Stay at rest, and ping just the seven relays that a stamp needs | 315,924 |
| Put those pings in the packets that tell the relays of the acceptance (chosen) | 285,563 |
| Put the time in beats | Not built. A beat may have left before the acceptance, and waited out a pause. |

The guess that the first fix sent too many pings was wrong: just seven cost as much. What could be saved was their packets' headers.
That news leaves a second after mail that is not keyed, and at most every 30 s. So an office at rest also pings by itself, for as many answers as are still lacking after a turn.

**Tests.** `a_resting_office_dates_all_its_mail_within_half_a_minute`, and `so_it_does_after_a_crash_for_mail_that_a_resting_office_could_not_send`.
