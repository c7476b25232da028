# A proxy's 403 for one relay ends the pause of a refused login

**Fixed.** Found by an independent tester (a model). It is a gap in `be38afc3`. 0.6.0 has no pause at all.

**How it shows.** A proxy refuses the password, and answers 403 for the first relay that is dialled, as a rule on ports can before any login. The office then tries the password 56 times in 20 s, which can lock the account.

**Promise.** "A proxy that refuses the login is tried again only after a growing pause" (`CHANGELOG.md`).

**Cause.** `on_event` in `crates/node/src/net/dialler.rs` takes any refusal but 401 and 407 for an acceptance of the login.

**Fix.** Only an open tunnel counts. Another refusal gives its turn back. Otherwise a relay's forbidden first address would use up each try, and a password that works again would never be seen to. `forbidden_ports_neither_hasten_nor_delay_the_tries_of_a_refused_password` has the schedule.

**Test.** `outages/denied_port_ends_the_logins_pause.py`
