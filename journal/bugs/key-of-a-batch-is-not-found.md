# A batch's idempotency key is not found by `?key=`, and a repeat as a single send is delivered twice

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "Repeat it under the same key, and you get the same id and no second message... With other bytes, recipient or channel you get 409". `GET /v1/messages?key=K` gives "the message that has that idempotency key, if any" (docs/api.md).

**Trigger.** Plain use. A note goes as a batch of one part, with the key on the batch. Its sender looks the key up, and then repeats the note under it with `POST /v1/messages`.

**How it shows.** `?key=` gives an empty list for delivered mail, the repeat gets a new id, and the recipient gets the note twice. 2 of 2 runs. With the key on the part, both work. A bulletin under the key of a single message got 202 too, and not 409 (seen once).

**Cause.** `part_key` in `crates/api/src/outbox/send.rs` and `key_for` in `bulletins.rs` file keys under other names, which `sent_under` and `first_use` do not try.

**Fix.** See [one key, one request](../one-key-one-request.md).

**Test.** `key_of_a_batch_is_not_found.py`

**Also tested by** `under_a_used_key_any_request_is_its_repeat_or_is_refused`, which tries each pair of ten requests.
