# The parts of a parallel upload arrive as whole messages, on the default channel

**Found by.** An independent tester (a model).

**Promise.** [The API's guide](../../docs/api.md): a large file "is one message, which the recipient lists only once it is whole", and may come from "any client of tus 1.0".

**How it shows.** tus-js-client 4.3.1 uploads a file for the channel `pay`, with `parallelUploads: 3` and the header `Recipient-Id`. It reports an error. Yet each third of the file
arrives as a message on the channel `default`, where tokens that do not open `pay` read it. With an `Idempotency-Key`, one third arrives.
Without `Recipient-Id` the parts are refused, since they name no recipient.

**Cause.** `create` in `crates/api/src/outbox/tus.rs` ignores `Upload-Concat: partial`. The office does not offer that extension, but the client does not ask.
It gives the metadata only with the request that joins the parts.

**Fix.** Any `Upload-Concat` gets 400, which says to turn parallel uploads off.

**Test.** `files/parallel_upload_sends_its_parts.py`, which makes that client's requests itself.
