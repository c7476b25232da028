# A proxy's 407 for a few relays keeps all links down

**Found by.** An independent tester (a model).

**Promise.** Mail moves while enough relays can be reached.

**How it shows.** A proxy accepts the login, but answers 407 for 8 of 96 relays, as a rule on accounts and destinations can. When the office's links next break, it gets none back while the shared pause lasts. Before [that pause](refused-login-is-tried-without-end.md) they came back at once.

**Cause.** While the other links stand, only the refused relays are dialled, so `LoginPace` hears nothing but refusals and its pause grows to 2 minutes. Every dial then waits for that. By the code, a turn that goes to a refused or silent relay costs another pause.

**Fix.** There are two paces: one for relays for which the proxy last accepted the login, and one for the rest. A refusal in the first also pauses the second, so a changed password is tried as seldom as before. `a_relay_that_the_account_may_not_reach_holds_up_no_other` has the rule.

**Limit.** Until the proxy has accepted the login once, a refused relay cannot be told from a wrong password, and costs a pause.

**Test.** `outages/few_refused_relays_keep_all_links_down.py`.
