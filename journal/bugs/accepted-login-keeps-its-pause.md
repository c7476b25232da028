# A proxy's pause outlasts the login's acceptance

Found by an independent tester (a model). `be38afc3` made it.

**How it shows.** A proxy refuses the login five times, and then accepts it, so the links come up. When they break 5 s later, the office dials no relay for the rest of the last pause. That was over 40 s here, and by the code it can be 2 minutes.

**Promise.** Mail moves while enough relays can be reached.

**Cause.** `Pace::on_accepted` in `crates/node/src/net/login_pace.rs` leaves `next_try`, which counts again after the one second of trust.

**Fix.** Reset `next_try` there.

**Test.** `outages/accepted_login_keeps_its_pause.py`
