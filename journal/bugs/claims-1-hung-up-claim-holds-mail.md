# A claim whose worker hangs up keeps its mail for the whole lease

**Found by.** An independent tester (a model), on real processes, while trying to refute [an argument](../fault-model.md).

**How it shows.** A worker claims with no key, as the guide's example does, and goes away during the commit. That sender's channel then waits for `lease_s`, which may be a day. Its first message counts an attempt and is warned of as `lease_lapsed`.
At three members, of claims that were dropped after 0.2 to 8 ms, 15 of 24 kept their mail. With 0.5, 2 of 18 did, whose answers may have left.

**Cause.** [The log now decides a claim](../claims-in-one-command.md), and nothing takes one back. The undoing went because it raced with a keyed repeat. A claim with no key has no repeat.

**Fix.** When a request with no key ends without an answer, `TakeBackClaim` ends the leases under its id, which is random. The plan was to use `EndLeases`, as a worker would. But that counts the attempt, so mail that nobody
had seen would read `redelivered`, and it does nothing to a lease that has lapsed in its own commit. The undoing waits for the claim's commit, since one that came first would do nothing. A claim that is answered costs no task and no command more.

An answer that has been handed to the socket may have been read, so it is never taken back.

**Test.** `tests/bugs/claims/hung_up_claim_holds_mail.py`.
