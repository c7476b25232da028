# A large message over few relays passes the sender's memory budget (K52)

**Found by.** The project's own documents, which admitted it.

**How it showed.** While few relays are up for over 30 s, a large message takes the sender past `memory_mb` by up to about 100 MB.

**Cause.** Its shares are made whole, and a narrow plan makes them large.

**Fix.** None was tried.

**Test.** `few_relays_pass_memory`, expected to fail.

**Weighed since, with no code.** Waiting until the shares fit would stop large mail for good on a small network, which is worse than the memory. The real fix is to make shares a stripe at a time, as they leave.
A transfer can already drop its shares and make them again, but only all at once, so that is a rebuild of the sender's transfers.
