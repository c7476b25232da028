# A spent budget kept a damaged message from being fetched again

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A recipient's monthly budget was spent, and a bit flipped in a small message in its inbox. The documented reader got 500, and so none of the urgent mail behind it, though the sender was online.

**Cause.** A copy that heals a damaged message was exempt from the recipient's lack of disk, but not from either office's budget.

**Fix.** It is exempt from all three.

**Test.** The simulator's `budget::a_damaged_message_is_sent_again_whatever_budget_is_spent`. The tester's script passes too.

**Cost.** That copy's bytes come out of the reserve, with those of any mail that shares its train.

**What is left.** A copy that comes by mailbox is a parcel like any other, so it waits for the budget. Read the other mail by id meanwhile.

**Test of what is left.** `a_damaged_message_comes_again_by_mailbox_whatever_budget_is_spent` is expected to fail. No fix was built.

**Weighed on paper.** An urgent parcel would pass every budget. But a file's erased pieces also count as damaged, so up to 2 GiB would stand before urgent mail in the mailbox's line.
And a recipient notes a parcel that waits for room under its message's priority, which would no longer be that of its line.
