# An office of members blames the recipient when the mailbox's budget is spent

Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `mailbox_full`: "The mailbox has no room for this sender, or its monthly budget is spent" (docs/mailboxes.md).

**Trigger.** Plain use. A mailbox's budget is spent. An office of three members writes to three of its offices, which are off.

**How it shows.** Two of the three read `recipient_unreachable` after 45 s. 2 of 2 runs. From a plain office all read `mailbox_full`: 2 of 2.

**Cause.** `Office::mailbox_has_budget` (crates/protocol/src/office/input.rs) looks only at this member's conversations. Another member may hold the one with the mailbox.

**Fix.** For mail whose recipient is away, `activities` also asks the member that holds the conversation with its mailbox.

**Cost.** A second question among the members, for such mail only.

**Test.** `members_miss_a_mailboxs_budget.py`
