# One staff draft takes the disk and stops all incoming mail, and the administrator cannot remove it

Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `--outbox-mb` is "The most of the outbox that its mail may take" (docs/cli.md). To size the disk, "Allow for the outbox's limit, the history's, and whatever your applications leave uncollected" (docs/store.md). docs/limits.md has no row for drafts.

**Trigger.** Plain use. A personal link with `--outbox-mb 5` attaches a file of 300 MiB, at an office with 100 MiB of room.

**How it shows.** The upload ended with 507 at 64 MiB free, and the part stayed. An urgent note to that office then read `recipient_full`, with its inbox and outbox empty. The office's own token lists no such draft, and its `DELETE` gets 204 and frees nothing. After `token revoke` and a restart the note still waited, and a revoked token's drafts stay for 30 days (2 of 2). On a large disk, a token of 1 MiB stored 300 MiB. Control, 3 MiB: passes.

**Cause.** `put_chunk` in `crates/api/src/mail/drafts.rs` is charged to no account, and stops only at the bar for new mail. Incoming mail stops 64 MiB earlier. `save` takes a file that can never fit.

**Fix.** Before a chunk or a longer text is stored, `crates/api/src/mail/allowance.rs` adds up that token's documents. Its drafts may have its part of the outbox, and all its letters as much disk as stays free for incoming mail.

**Wrong guesses.** Holding drafts to exactly `--outbox-mb` broke the long letter that leaves part by part, so any token may have 32 MiB. One allowance for texts and files would have let old sent files stop an urgent note.

**Cost.** Each chunk lists all documents. The administrator still cannot erase another token's drafts, and a revoked token's stay for 30 days. Many tokens together can still fill a small disk.

**Test.** `one_draft_stops_incoming_mail.py`
