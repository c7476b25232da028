# A claim whose worker hangs up keeps its mail for the whole lease

**Found by.** An independent tester (a model), on real processes, while trying to refute [an argument](../fault-model.md).

**How it shows.** A worker claims with no key, as the guide's example does, and goes away during the commit. That sender's channel then waits for `lease_s`, which may be a day. Its first message counts an attempt and is warned of as `lease_lapsed`.
At three members, of claims that were dropped after 0.2 to 8 ms, 15 of 24 kept their mail. With 0.5, 2 of 18 did, whose answers may have left.

**Cause.** [The log now decides a claim](../claims-in-one-command.md), and nothing takes one back. The undoing went because it raced with a keyed repeat. A claim with no key has no repeat.

**Test.** `tests/bugs/claims/hung_up_claim_holds_mail.py` is expected to fail.

**Options.** When a request with no key ends before its answer, propose `EndLeases` under its claim's id. That id is random, so it can end no other lease, and one that comes too early does nothing.
It is the release that a worker would send, but it is also a second command for one request, which the new design set out to avoid. Until then, give claims a key.
