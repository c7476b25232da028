# Reading the audit page by page gives 404 at a large file

Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `GET /v1/audit[?after=&limit=]` (docs/api.md), where `after` is "A sent message's `cursor` or `id`" (openapi.json).

**Trigger.** Plain use. The office has sent a file of over 8 MiB, and a page of the audit ends inside it.

**How it shows.** The audit lists each piece under an id of its own, and `after=` that id gives 404 `unknown_message`, "this office has no record of sending" it. 3 of 3 runs, and the control passes. The first pieces of a cancelled file also read `delivered` there.

**Cause.** `export` in `crates/api/src/admin/audit.rs` looks the id up with `Reader::sent`, which hides inner pieces.

**Fix.** `after` is looked up among pieces too, as the list is.

**Test.** `audit_paging_stops_at_a_file.py`
