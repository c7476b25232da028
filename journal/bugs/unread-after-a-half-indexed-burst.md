# One answer counts a collected burst as unread

**Found by.** An independent tester (a model), while trying [the fix for the unread count](unread-counts-collected-mail.md), which brought it in.

**How it showed.** The page asks during a burst of about 1,000 messages, and the answer is still `indexing`. A program then collects them.
The next answer is complete, and has 1,024 unread in an empty inbox. With 4,000 older messages left, its first page is empty. The answer after that is right. 10 of 10 runs, and the control passes.

**Cause.** `catch_up` in `crates/api/src/mail/sync.rs` looks for collected mail from the last complete answer down. What an incomplete answer has filed lies above that.

**Fix.** Not attempted. If the index still holds too much when that walk ends, it could walk again from the newest message, and call the answer incomplete until then.

**Test.** `page/unread_after_a_half_indexed_burst.py`, expected to fail.

**Since 0.8.** See [Answers that claim too much](../answers-that-claim-too-much.md).
