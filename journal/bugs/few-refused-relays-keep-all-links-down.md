# A proxy's 407 for a few relays keeps all links down

**Open.** Found by an independent tester (a model).

**Promise.** Mail moves while enough relays can be reached.

**How it shows.** A proxy accepts the login, but answers 407 for 8 of 96 relays, as a rule on accounts and destinations can. When the office's links next break, it gets none back while the shared pause lasts. Before [that pause](refused-login-is-tried-without-end.md) they came back at once.

**Cause.** While the other links stand, only the refused relays are dialled, so `LoginPace` hears nothing but refusals and its pause grows to 2 minutes. Every dial then waits for that. By the code, a turn that goes to a refused or silent relay costs another pause.

**Fix to try.** Do not count a refusal for a relay that was also refused while the proxy accepted the login for others. Give each turn to a relay that was last reached.

**Test.** `outages/few_refused_relays_keep_all_links_down.py`.
