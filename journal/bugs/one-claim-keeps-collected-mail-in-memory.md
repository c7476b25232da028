# After one claim, an idle office keeps 200 MB for mail that is long collected

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `memory_mb` is 40, and "Leave 40 MB of headroom" (README).

**Trigger.** Plain use. One claim is made, as by a worker or a `recv --exec` that then stops. A reader later collects 400,000 notes, 5,000 at a time.

**How it shows.** With an empty inbox and outbox, the office kept 221 and 218 MB after its heap was trimmed. It had 26 before (2 of 2). That is 490 bytes for each message in the last 256 collects, so it would be about 125 MB with the printed reader's 1,000, and 500 MB with `recv --out` on a backlog. Control, with no claim: passes.

**Cause.** The first claim subscribes `Index` (`crates/api/src/inbox/claim/index.rs`) to `inbox_events`, and only a later claim reads from it. The channel keeps 256 commits, each with a whole `Change` for every message (`crates/node/src/runtime/signals.rs`).

**Fix.** The index stops listening once no claim has used it for 2 s and over four commits wait for it.

**Cost.** The next claim then reads the table of queues afresh.

**Test.** `one_claim_keeps_collected_mail_in_memory.py`
