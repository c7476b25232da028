# A restored sender cannot learn what became of old mail

**Found by.** The project's own documents. A script repeats it on real processes.

**How it showed.** A backup has queued mail that was later collected, and whose cursor the recipient has forgotten. It fails with `maybe_delivered`,
or used to stay plain `delivered`.

**Test.** `tests/bugs/known/restored_sender_fails_collected_mail.py` is expected to fail.

**Why it is open.** The second now reads `delivered`, `unconfirmed`, so both report their doubt. An exact answer needs the recipient to remember the
fate of every message for as long as any backup may be restored, which is without bound. Keeping the fates of a bounded number of incarnations as
ranges of ids would make it rarer, at the price of a new stored row. That was not tried.

**What to do.** Restore the newest backup, and ask the recipient before you send such mail again.
