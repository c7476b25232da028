# The repeat of a batch from 0.6 gets 409

**Fixed.** Found by an independent tester (a model).

**How it shows.** Version 0.6 or 0.5 accepts a single send and a batch under one key. After the upgrade, the batch's repeat gets 409, which says that the key was used for other bytes. A client that then takes a new key sends it twice. Likewise, the repeat of a request with a subject or file name that is not UTF-8 gets 400.

**Promise.** A repeat gives "the same id and no second message" (`docs/api.md`).

**Cause.** `request_key` in `crates/api/src/outbox/send.rs` prefers the single send's key when both are in force, also for a batch.

**Fix.** A batch prefers the numbered key while that is in force. The 400 stays, since such text is now refused on purpose.

**Test.** `upgrades/batch_of_06_gets_409.py`
