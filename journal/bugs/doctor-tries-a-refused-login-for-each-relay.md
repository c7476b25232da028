# `doctor` tries a refused login once for each relay

**Fixed.** Found by an independent tester (a model). [The fix of K58](refused-login-is-tried-without-end.md) paced only the office.

**How it shows.** A proxy refuses the password, and one `doctor` tries it for all 48 relays.

**Promise.** Many refusals in a short time can lock the account, and `doctor` must disturb nothing.

**Cause.** `Prober::try_sample` in `src/inspect/doctor/relays.rs` probes its whole sample, whatever the proxy says.

**Fix.** Behind a proxy it first tries three relays at a time, until one shows what becomes of the login. If that is refused and none got through, the rest are not tried.

**Cost.** A dead relay among the first adds its timeout. A proxy that answers 407 for just those three reads as a wrong password.

**Test.** `outages/doctor_tries_a_refused_login_for_each_relay.py`
