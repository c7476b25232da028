# The page left out that a letter went in short shares

**Found by** an independent tester (a model), by reading, and then shown on real processes.

**Cause.** The page shows the exposure of a letter's first message. When that went in full shares, as to an office of 0.7 or just before a change of policy, it
said that the worst coalition learns nothing, with no word of the cipher. Other copies and attachments had gone in short shares.

**Fix.** A letter's `kind` is `short` if that of any of its messages is. Lists skip collected messages to stay quick, so those are read only when one letter is
opened, and only in a network that has ever allowed short shares. The first form of the fix held the store's reader while it asked for it again, and hung.

**Test.** `tests/bugs/upgrades/short_shares_beside_07.py`, before and after the letter is collected.

**Cost.** In such a network, opening a bulletin that went wholly in full shares reads a ledger for each office. That was not timed.
