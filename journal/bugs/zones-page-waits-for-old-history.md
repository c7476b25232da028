# The staff page waits for the old history

**Found by** an independent tester (a model).

**How it shows.** While the member that keeps the page's mail lacks the old history, the inbox, the drafts and the sent letters all answer 503, though `/healthz` answers 200.
By the code, any member can become the keeper, so a hub's page could be down for the whole fetch. The test has only members that lack it.

**Cause.** `Catalog::catch_up` in `api/src/mail/sync.rs` reads old sent mail for its index, and any error fails the request.

**Open.** Either the index leaves those rows for later and says that it is incomplete, or the keeper's shard stays with a member that has the history. Only the first serves when none has it.

**Test.** `members/page_waits_for_old_history.py`, expected to fail.
