# A letter of under 12 MiB is sent in part

**Open.** Found by an independent tester (a model).

**Promise.** [The page's guide](../../docs/page.md): only "a letter of over 12 MiB can run out of room part way".

**How it shows.** A text with a file of 9 MiB does not fit the outbox. Send gets 507, yet the text arrives alone, and the letter is no longer a draft. With 8 MiB nothing is sent.

**Cause.** `Plan::batch` in `crates/api/src/mail/sending.rs` gives a file of over 8 MiB a commit of its own, after the text's.

**Fix to try.** Stage a letter's large file before its text is accepted. Or say in the guide that a file of over 8 MiB is enough.

**Test.** `page/letter_of_9_mib_goes_in_part.py`.
