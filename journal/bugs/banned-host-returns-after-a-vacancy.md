# A banned host comes back with its token, once its slot is vacated

**Found by.** An independent tester (a model), after 0.7.0.

**Promise.** A banned relay's "join token enrols no more relays" (docs/jammers.md).

**How it shows.** The operator's folder hears of the ban, and the operator vacates that slot. The delegate later bans another relay. The host then joins again with the same token.

**Cause.** Only `Records::read` (src/admin/joining/tokens.rs) notes a suspension, at a join or `operator token`. The next list of bans leaves out a relay that has lost its slot, so by then nothing shows the ban. `ban_outlasts_rotation_and_token.py` tries a join in between.

**Fix.** Every command of the operator, and each roll call of its service, notes suspensions first.

**What is left.** A folder that never holds the list with that ban cannot note it.

**Test.** `jammers/banned_host_returns_after_a_vacancy.py`
