# A file that is stopped halfway reads as if no share had ever left

Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "`exposure` is null until the message has been split into shares", and `after_ms` has the time until it was `keyed` (docs/api.md).

**Trigger.** Plain use. A file of 30 MiB is cancelled after 4 MiB have arrived.

**How it shows.** On its way it has an `exposure`. Once it is `failed`, `exposure` and `after_ms.keyed` are null, though the audit has ledgers for 8 MiB of it. 3 of 3 runs, and the control passes. While it moves, `after_ms.keyed` is null too.

**Cause.** `view_of` in `crates/store/src/tables/files.rs` borrows the first piece's exposure only while the file is on its way. The row that is kept is the last piece's, which was never keyed.

**Fix.** `exposure` comes from all pieces' ledgers, and the first piece that is keyed sets the file's `after_ms.keyed`. See [What a message's row says](../one-row-for-a-message.md).

**Test.** `stopped_file_reads_never_keyed.py`

**The audit.** It had such a file's ledgers only under its pieces' ids, which no client knows. Those entries now name the file in `piece_of`. The same script checks that.
