# Mail that the staff page has shown is not marked after a restart

**Open.** Found by an independent tester (a model).

**How it shows.** The page shows a message. After a restart, it lacks `redelivered`. So it does if it was collected too, and comes again after a rollback.

**Promise.** The mark is set "on what was listed or read before the office's last start" (`docs/api.md`).

**Cause.** `crates/api/src/mail/received.rs` reads through the `Handle`, and so passes by `Office::bodies`, which keeps [the note of what was shown](known-19-unseen-mail-is-marked.md).

**Fix to try.** Call `shown.add` in `received::item`, for every part of the letter.

**Test.** `rollbacks/mail_read_on_the_page_is_unmarked.py`
