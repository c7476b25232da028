# After one bad bit, an upload never ends and is never given up

**Found by.** An independent tester (a model).

**Promise.** [The API's guide](../../docs/api.md): upload "with any client of tus 1.0". Such a client goes on at the offset that `HEAD` gives, and begins anew if that is refused.

**How it shows.** One bit of a stored piece goes bad. `HEAD` goes on giving 200 and an offset, and each `PATCH` there gets 500 `corrupt`, also after a restart or a restore.
`doctor` exits 0, and `backup` exits 1. That takes an idempotency key, or damage in a piece that is not yet full. Otherwise the file is accepted, and fails as `corrupt`.

**Cause.** `finish` and `take_in` in `crates/api/src/outbox/tus.rs` read stored pieces again. They pass the error on, and leave the upload as it is until it expires.

**Fix.** An upload whose piece or label fails its checksum is ended, so its client gets 404 and begins anew. A file with no key is still not read again before it is accepted.

**Test.** `damage/damaged_upload_never_ends.py`.
