# A repair forgets settled mail without a trace

Open.

**Found by.** An independent tester (a model), before 0.6 was released.

**How it shows.** A bit flips in the count of rows, or in a row's pointer, on a page of mail that has settled and is not packed yet. The start repairs the database. The message then gives 404,
where docs/store.md promises 500 `corrupt`, and `audit export` succeeds without its ledger. A repeat of its idempotency key is still refused, and no mail is lost.

**Cause.** A repair reads past the checksums, and notices a missing row of `sent` only by the count of unsettled mail. Only `--lose-mail` asks the index by id what is gone.

**Options.** Ask that index in every repair, but only through its checksums, since a flipped entry would invent a message. Or leave a tombstone for each number that a span lacks and has not forgotten.

**Test.** `tests/bugs/damage/repair_forgets_settled_mail.py`, expected to fail.
