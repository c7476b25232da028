# Mail that the staff page has shown is not marked after a restart

**Fixed.** Found by an independent tester (a model).

**How it shows.** The page shows a message. After a restart, it lacks `redelivered`. So it does if it was collected too, and comes again after a rollback.

**Promise.** The mark is set "on what was listed or read before the office's last start" (`docs/api.md`).

**Cause.** `crates/api/src/mail/received.rs` reads through the `Handle`, and so passes by `Office::bodies`, which keeps [the note of what was shown](known-19-unseen-mail-is-marked.md).

**Fix.** The note is gone, for [a hole that cannot be closed](mail-collected-elsewhere-is-unmarked.md). Every start marks the whole inbox again.

**Test.** `rollbacks/mail_read_on_the_page_is_unmarked.py`
