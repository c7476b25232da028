# A restored sender cannot learn what became of old mail

**Found by.** The project's own documents. A script repeats it on real processes.

**How it showed.** A backup has queued mail that was later collected, and whose cursor the recipient has forgotten. It fails with `maybe_delivered`,
or used to stay plain `delivered`.

**Test.** `tests/bugs/rollbacks/restored_sender_fails_collected_mail.py`. It passes since the fix below.

**Why it is open.** The second now reads `delivered`, `unconfirmed`, so both report their doubt. An exact answer needs the recipient to remember the
fate of every message for as long as any backup may be restored, which is without bound. Keeping the fates of a bounded number of incarnations as
ranges of ids would make it rarer, at the price of a new stored row. That was not tried.

**What to do.** Restore the newest backup, and ask the recipient before you send such mail again.

**Why no fix is possible.** Each message is either collected or skipped, in any pattern, so the fates of n messages take n bits. The recipient must forget (P194), and cannot know which backups exist:
a snapshot tells nobody. The restored sender has nothing later than its backup. So for some backup nobody knows, and "nobody can know" is then the true answer, which is what `maybe_delivered` says (P23).
A larger table moves the edge and does not remove it. Having the sender hold the recipient's cursors back for its newest backup would help `splitmesh restore` only, and only up to 4,096 cursors. Past those the recipient
forgets unsettled queues, which fails mail in plain use.

**A later reader (a model), on the last argument.** Does not stand, in part. The counting is right for arbitrary fates, so some doubt must remain. But
the test's 81 messages were all collected, and their numbers form one range. The recipient forgets that only because they used over 64 channels. Fix:
keep a bounded list of ranges of collected numbers for each sender's incarnation, as the page once suggests, and answer from it. Outside those ranges,
answer `maybe_delivered` as now. This differs from a larger table: the edge then depends on gaps and restarts, and not on channels or the amount of
mail. The cost is one bounded row for each sender, and one field in receipts.

**That fix was followed through the code, and not built.** A cursor knows positions and only its last number, so the ranges cannot be made when it is forgotten. They must be written with
every collect, or be lost at each restart of the recipient. The sender too has only positions in memory, so its store would need a new kind of verdict. The present answer is true, if less exact.

**Fix, for the common case.** A count does what the ranges would, with no write of its own. Each cursor counts its deliveries, and one that is forgotten adds them to the watermark, unless it lost or rejected any.
If those and the kept cursors' add up to the highest number plus one, every message was delivered. The restored sender sends the message again, so the recipient sees its number, and answers `collected`.
Neither the sender nor the wire changed. The watermark is now written twice for each batch of forgotten cursors: counting in the first write would count a cursor twice after a crash, and could hide a gap.

**Fix, beside mail that never arrived.** The watermark now also has ranges of collected numbers. They need no write for each collect: they gather in memory, and are stored when cursors are forgotten.
A restart loses those since then, but for each cursor's last. That only leaves doubt. The cost is up to 1,024 ranges for each sender.

**What is left.** The answer is still `maybe_delivered`, which is true, outside those ranges; if the message came before 0.6, is past its deadline or goes by mailbox;
if its channel has had mail since it was forgotten; or if its start had stopped cleanly before the backup, since such mail needs [a digest](../digests.md).

**Tests.** `forgotten_mail_reads_collected_beside_some_that_never_arrived` and `forgotten_mail_stays_in_doubt_if_some_of_it_never_arrived`.
`rollbacks/backup_after_restart_fails_collected_mail.py` shows the last case, and is expected to fail.

**That case was not attempted.** To take the recipient's word with no digest would let a thief who has the store forge `delivered`. The watermark must keep forgotten cursors' last runs, which changes the store's format.
