# A batch's idempotency key is unknown to `?key=` and to single sends

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `GET /v1/messages?key=K` gives "the message that has that idempotency key, if any". A repeat makes "no second message", and "with other bytes, recipient or channel you get 409". "A batch has one key for all of it" (docs/api.md).

**Trigger.** Plain use. A batch of one is accepted under K.

**How it shows.** `?key=K` gives an empty list, which reads as "never accepted". The same bytes as a single send under K make a second message. Other bytes under K get 202. 3 of 3 runs. A bulletin was also accepted under a single send's key.

**Cause.** `part_key` in crates/api/src/outbox/send.rs files K with the part's index, and `key_for` in bulletins.rs with the recipient. Nothing looks across the three.

**Fix.** See [one key, one request](../one-key-one-request.md).

**Test.** `batch_key_is_not_found.py`

**Also tested by** `under_a_used_key_any_request_is_its_repeat_or_is_refused`, which tries each pair of ten requests.
