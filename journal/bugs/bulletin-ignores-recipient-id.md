# A bulletin ignores `Recipient-Id`

**Fixed.** Found by an independent tester (a model) in 0.7.0.

**Promise.** "To be sure of the recipient, add the header `Recipient-Id`" (docs/api.md).

**How it shows.** `POST /v1/bulletins` with that header gets 202, and reaches every office. With `to` it is refused.

**Cause.** `send` in crates/api/src/outbox/bulletins.rs never reads the header.

**Fix.** It gets 400, as on a batch.

**Test.** `sending/bulletin_ignores_recipient_id.py`
