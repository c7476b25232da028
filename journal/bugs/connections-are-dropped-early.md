# Past 256, connections are closed with no answer, also those with a good token

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** 4,096 connections with a token, and "a quarter as many that are silent" (docs/api.md, "Limits").

**Trigger.** Plain use for the first: a pool opens 600 connections and then uses them. For the second, 600 clients ask a member while the others are paused for 0.5 s.

**How it shows.** 344 of 600 silent ones are closed unanswered, and 326 to 344 of those with a token. 4 of 4 runs. With 250 none is.

**Cause.** `serve_once_it_speaks` in crates/node/src/http/listener.rs waits for `readable()`. tokio 1.55 takes an accepted socket for readable, so each counts as one that has spoken. And `serve` in crates/api/src/access/guard.rs files a connection under its token only after `admit` has waited for the log.

**Fix.** A connection counts as having spoken only once a byte can be peeked, on the Unix socket too. A member files it under its token before it waits for the log, if it knows the token.

**Test.** `connections_are_dropped_early.py`
