# An upload whose key lapses can neither end nor begin anew

**Found by** an independent tester (a model).

**Promise.** [The API's guide](../../docs/api.md): upload "with any client of tus 1.0". Such a client begins anew only if `HEAD` is refused.

**How it shows.** An upload repeats an earlier message's key, which lapses before its last `PATCH`. That gets 404, but `HEAD` still gives 200 and the last byte's offset.
So each try fails in the same way, until the upload expires or is erased.

**Cause.** `accept` in `crates/protocol/src/store/uploads.rs` refuses it as unknown, and keeps its row.

**Fix.** A `PATCH` that finds its upload unknown, for whatever cause, ends it, unless it has been accepted.

**Test.** `files/upload_whose_key_lapses_never_ends.py`.
