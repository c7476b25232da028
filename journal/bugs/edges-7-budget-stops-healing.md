# A spent budget kept a damaged message from being fetched again

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A recipient's monthly budget was spent, and a bit flipped in a small message in its inbox. The documented reader got 500, and so none of the urgent mail behind it, though the sender was online.

**Cause.** A copy that heals a damaged message was exempt from the recipient's lack of disk, but not from either office's budget.

**Fix.** It is exempt from all three.

**Test.** The simulator's `budget::a_damaged_message_is_sent_again_whatever_budget_is_spent`. The tester's script passes too.

**Cost.** That copy's bytes come out of the reserve, with those of any mail that shares its train.

**By mailbox (K50).** The copy was a parcel like any other, and so was the inquiry by which its sender learned of the damage. The recipient now leaves a receipt unasked, and the copy goes as an urgent parcel.
That holds for up to 8 messages of a queue, since a file's erased pieces count as damaged too, and 2 GiB must not stand before urgent mail. The test is `a_damaged_message_comes_again_by_mailbox_whatever_budget_is_spent`.
