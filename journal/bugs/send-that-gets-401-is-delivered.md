# A send that gets 401 is delivered

**Fixed.** Found by an independent tester (a model).

**Promise.** [The API's guide](../../docs/api.md) names only "a 503 or no answer" as what "may have been accepted". The guide of 0.6 admitted this case, and today's does not.

**How it shows.** A token is revoked while its program sends. A send gets 401, and arrives. Keys belong to the token's name, so a repeat under another name is a second message.

**Cause.** `serve` in `crates/api/src/access/guard.rs` checks the token again after the handler, and puts that refusal in place of a 202.

**Fix.** `guard::accepting` counts a request's writes that may have accepted mail. With any, the request runs to its end and keeps its own answer. If a later step of it is refused for the revocation, that answer is 503 `outcome_unknown`. Letting only a 202 through would have left the check that runs each second, which drops a handler in the middle of its commit.

**Test.** `access/send_that_gets_401_is_delivered.py`.
