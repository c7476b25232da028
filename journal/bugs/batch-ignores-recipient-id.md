# A batch ignores `Recipient-Id`, and goes to the office that has taken the name

**Open.** Found by an independent tester (a model).

**Promise.** [The API's guide](../../docs/api.md), just after its words on batches: "A name can pass to another office. To be sure of the recipient, add the header `Recipient-Id`."
The guide of 0.6 said that only of a single message, and `openapi.json` lists the header only there.

**How it shows.** An office's name passes to another. A batch with the header, on the request or on a part, gets 202, and the other office reads it. A single send goes right.

**Cause.** `batch` in `crates/api/src/outbox/send.rs` never looks at the header.

**Fix to try.** Honour it on a part, and on the request for parts that lack it. Or refuse it with 400.

**Test.** `sending/batch_ignores_recipient_id.py`.
