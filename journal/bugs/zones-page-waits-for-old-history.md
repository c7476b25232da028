# The staff page waits for the old history

**Found by** an independent tester (a model).

**How it shows.** While the member that keeps the page's mail lacks the old history, the inbox, the drafts and the sent letters all answer 503, though `/healthz` answers 200.
By the code, any member can become the keeper, so a hub's page could be down for the whole fetch. The test has only members that lack it.

**Cause.** `Catalog::catch_up` in `api/src/mail/sync.rs` reads old sent mail for its index, and any error fails the request.

**Options.** Either the index leaves those rows for later, or the keeper's shard stays with a member that has the history. Only the first serves when none has it.
Saying `indexing` meanwhile would not do, since the page then asks again with no pause.

**Fix.** The index files only the sent mail above what the member lacks, and is built anew once that has come. The inbox and the drafts are whole, and answer.

**What is left.** Sent and Removed, their sent items and unknown ids still answer 503 meanwhile, so that none answers wrongly. The count of failed mail leaves out the old history.

**Test.** `page/page_waits_for_old_history.py`, which fails on the code before.
