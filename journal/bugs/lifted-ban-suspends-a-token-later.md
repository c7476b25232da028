# A ban that was lifted suspends a join token once its relay has left

Found by an independent tester (a model) in 0.7.0.

**Promise.** `--remove` ends a ban (docs/jammers.md).

**How it shows.** A relay that joined by itself is banned and cleared, and its token reads as not suspended. Its slot is later vacated. The token then refuses every host. 0.6.0 suspends no tokens.

**Cause.** `Records::read` (src/admin/joining/tokens.rs) saves a new ban, but drops a lifted one only in memory. Once the relay has left the roster, the saved ban counts again.

**Fix.** It saves after either change.

**Test.** `jammers/lifted_ban_suspends_a_token_later.py`
