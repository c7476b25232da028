# A member that is cut off goes on giving its status and metrics to a revoked token

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** Scoped tokens are revoked at any running member, "and hold at all of them at once" (docs/members.md). Status and metrics "name offices in trouble" (docs/api.md).

**Trigger.** One ordinary fault. One member is cut off from the others, and a token with the right `metrics` is revoked meanwhile.

**How it shows.** 15 s after the revocation, `/v1/status` and `/metrics` give it 200 there. `/v1/token` gives 503. 5 of 5 runs. The control passes.

**Cause.** `Need::Nothing` in `admit` (`crates/api/src/access/guard.rs`) goes by this member's own tokens. The code means that, and no document says so.

**Fix.** Every request with a scoped token waits for the log, and `Need::Nothing` is gone. Giving only the member's own figures would have needed a second form of the status, and would still have answered a revoked token.

**Test.** `cut_off_member_serves_a_revoked_token.py`.

**Cost.** Prometheus with a scoped token gets 503 from a member that does not serve, so `Down` fires for it. The office's own token, which `doctor` uses, still reads everything.
