# A proxy that refuses the login gets hundreds of tries (K58)

**Found by.** An independent tester (a model), who saw about 1,000 in 20 s. That can lock the account.

**Cause.** Each link had a back-off of its own, and all began at once.

**Fix.** Links share one pace (`crates/node/src/net/login_pace.rs`). After a refusal one connection tries in 2 s, and the pause doubles up to 2 minutes. A back-off alone would leave the first burst, of one try
for each relay. So unless the proxy has accepted the login within the last second, only one connection tries each half second.

**Wrong guess.** That an accepted login could be trusted until it is refused. A proxy that restarts with a new password is then dialled by every link at once.

**Tests.** `outages/refused_login_is_tried_without_end.py` saw 168 refusals in 10 s before. `a_hundred_links_that_all_dial_again_try_a_changed_password_seldom` has the schedule.

**Cost.** Behind a proxy with a login, links wait for one tunnel before the rest are dialled. After a long refusal, mail resumes up to 2 minutes late. A strict directory can still lock the account: 6 tries fall in the first 62 s.
