# A stolen memory image opens mail that had already gone (K15)

**Found by.** The project's own documents, for stock. The developers (models) found the rest while fixing that.

**How it showed.** Spent columns stayed in a batch until all of it was spent, at both ends. Worse, nothing freed was wiped. After 403 kB of mail had been collected, the sender's memory had 398 kB of it in the
clear, and the recipient's 304 kB.

**Fix.** Both ends wipe a column as they spend it. The recipient also wipes those that the sender's next batch says are gone. The program's allocator (`zeroizing-alloc`) wipes every block that is freed, which
covers batches, seeds, keys, shares, frames and bodies in one place.

**Wrong guess.** That the seed must go with each spending. It only masks: with the rows wiped, it gives a coalition the shares that its ledger counts already. It goes with its batch.

**Tests.** `secrecy/collected_mail_stays_in_memory.py` searches real offices' memory. The two unit tests `spent_stock_leaves_its_*` look at the columns.

**Cost.** Each freed byte is written once more, and a buffer that grows is always copied. That was not timed.

**What is left.** By reading: stacks, SQLite's heap, the kernel's buffers and buffers that are still in use are not wiped. A recipient that never hears of a spending keeps those columns until the next batch, or for an hour.
The image also has the office's key, which opens [what a mailbox has kept](weaker-20-mailbox-holds-whole-messages.md).
