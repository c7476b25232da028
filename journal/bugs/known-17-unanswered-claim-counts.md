# `attempts` counts a claim that no worker saw

**Found by.** The outside check, with `--members --cuts`, before 0.4.0.

**How it showed.** A member granted a claim and died before it answered. The mail waited out the lease, and the next worker was told of two attempts.

**Cause.** A grant must be durable before its answer leaves, or two workers could hold one message. And the worker had no way to ask for that answer again.

**Fix.** A claim takes an `Idempotency-Key`, as a send does. Its repeat, at any member, gets what that key's leases hold, with the same `attempts`. The key's hash is the first 44 bits of each
lease's version, so no format changes. The repeat gives each a new version: otherwise the first request, ending late, would take the lease back from under it.

**No fix is possible for a worker that does not repeat its claim.** Take two runs: in one the member dies just before the answer's last packet leaves, and in the other just after,
and the worker then dies of that message. The other members have the same log in both, and hear nothing more in either. In the second they must
keep the lease and count the attempt, or a message that kills its workers would be handed out for ever as new. So they do in the first.
A claim with no key that comes later may be another worker's, so it cannot be given the lease. The count is never too low.

**Test.** `tests/bugs/claims/repeated_claim_counts_once.py`. `tests/bugs/claims/unanswered_claim_counts.py` has no key, and is expected to fail.

**Cost.** A claim with a key looks through the running leases.

**What we got wrong.** We first claimed that there was no fix at all. An independent reader (a model) saw the key.

**A further reader (a model), on that argument.** Stands. A second step, in which the worker confirms the claim, only moves the doubt to that step's
last packet. Requiring a key cannot make a worker repeat its claim. P63 says that `attempts` counts every lease, and it does.
