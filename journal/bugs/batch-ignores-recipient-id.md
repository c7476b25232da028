# A batch ignores `Recipient-Id`, and goes to the office that has taken the name

**Found by.** An independent tester (a model).

**Promise.** [The API's guide](../../docs/api.md), just after its words on batches: "A name can pass to another office. To be sure of the recipient, add the header `Recipient-Id`."
The guide of 0.6 said that only of a single message, and `openapi.json` lists the header only there.

**How it shows.** An office's name passes to another. A batch with the header, on the request or on a part, gets 202, and the other office reads it. A single send goes right.

**Cause.** `batch` in `crates/api/src/outbox/send.rs` never looks at the header.

**Fix.** A part's header is honoured. One on the request gets 400, since it would otherwise redirect parts that name other offices.

**Test.** `sending/batch_ignores_recipient_id.py`.
