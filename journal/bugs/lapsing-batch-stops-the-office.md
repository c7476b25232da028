# An office all but stops while a large batch's keys lapse

Found by an independent tester (a model). [The fix that keeps a batch's first key](key-lapses-with-a-batchs-first-part.md) made it, so no release has it.

**How it showed.** A day after a keyed batch of 10,000 messages, each urgent note took about 3 s to be accepted.

**Cause.** A part counts as its batch's first if no earlier part has a key, and all later parts are then read. `expire_keys` deleted each key before it judged the next, so every part passed for the first. That made 50 million reads on the store's only thread.

**Fix.** All keys of a span are judged before any is deleted. The batch is still read once for each span of 128.

**Test.** `sending/lapsing_batch_stops_the_office.py`
