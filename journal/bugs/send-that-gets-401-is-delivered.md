# A send that gets 401 is delivered

**Open.** Found by an independent tester (a model).

**Promise.** [The API's guide](../../docs/api.md) names only "a 503 or no answer" as what "may have been accepted". The guide of 0.6 admitted this case, and today's does not.

**How it shows.** A token is revoked while its program sends. A send gets 401, and arrives. Keys belong to the token's name, so a repeat under another name is a second message.

**Cause.** `serve` in `crates/api/src/access/guard.rs` checks the token again after the handler, and puts that refusal in place of a 202.

**Fix to try.** Let the answer to a write that has taken effect through. Or put the sentence back into the guide.

**Test.** `access/send_that_gets_401_is_delivered.py`.
