# On a very thin uplink, news for relays uses up the allowance for probes

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** At 56 kbit/s, with a small send every 15 s, first mail for offices that came back waited 51 s, where it had waited 17 s.

**Cause.** Telling relays of each start's sends, which shows a rollback, takes 88% of that allowance.

**Fix.** None. It is only slow, and is a cost of that fix.

**Test.** None, since no test times speed.
