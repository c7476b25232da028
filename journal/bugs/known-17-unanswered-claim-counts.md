# `attempts` counts a claim that no worker saw

**Found by.** The outside check, with `--members --cuts`, before 0.4.0.

**How it showed.** A member granted a claim and died before it answered. The mail waited out the lease, and the next worker was told of two attempts.

**Cause.** A grant must be durable before its answer leaves, or two workers could hold one message.

**Fix.** **None is possible.** Take two runs: in one the member dies just before the answer's last packet leaves, and in the other just after,
and the worker then dies of that message. The other members have the same log in both, and hear nothing more in either. In the second they must
keep the lease and count the attempt, or a message that kills its workers would be handed out for ever as new. So they do in the first.
Having the worker confirm its claim only moves the doubt to that confirmation's answer. The error is on the safe side: the count is never too low.

**Test.** `tests/bugs/known/unanswered_claim_counts.py` is expected to fail.

**Cost.** None.

**The claim of no fix does not stand as written.** An independent reader (a model) saw this way, which nobody has tried. Give claims an idempotency
key, so that a retry gets the same lease. There is no exact count if the worker dies too.
