# A large message over few relays passes the sender's memory budget (K52)

**Found by.** The project's own documents, which admitted it.

**How it showed.** While few relays are up for over 30 s, a large message takes the sender past `memory_mb` by its key and its shares. In the test, 8 MiB over 37 relays take it from 31 MB to 567 MB.

**Cause.** Its shares are made whole, and a narrow plan makes them large.

**Fix.** None was tried.

**Test.** `few_relays_pass_memory`, expected to fail.

**Weighed since, with no code.** Waiting until the shares fit would stop large mail for good on a small network, which is worse than the memory. The real fix is to make shares a stripe at a time, as they leave.
A transfer can already drop its shares and make them again, but only all at once, so that is a rebuild of the sender's transfers.

**That would not be enough.** The plan for 37 relays has one piece of payload and 29 of key, so the key alone is 232 MiB, beside 288 MiB of shares. It is drawn, fingerprinted, stored and read as one value, and
must be durable before any share leaves. Keys would have to go by stripes too, in the store and among members. That was not built.
