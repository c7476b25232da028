# A letter of under 12 MiB is sent in part

**Found by.** An independent tester (a model).

**Promise.** [The page's guide](../../docs/page.md): only "a letter of over 12 MiB can run out of room part way".

**How it shows.** A text with a file of 9 MiB does not fit the outbox. Send gets 507, yet the text arrives alone, and the letter is no longer a draft. With 8 MiB nothing is sent.

**Cause.** `Plan::batch` in `crates/api/src/mail/sending.rs` gives a file of over 8 MiB a commit of its own, after the text's, and nothing judged the whole. So a text also went ahead of a file that could never fit.

**Fix.** Before the first commit, `Plan::check_room` begins and abandons an upload, so that the store's one judge of room answers. It asks for all of a letter of up to 12 MiB. Of a longer one it asks only whether the largest part can ever fit, since Send the rest is how a letter larger than the outbox goes. We had meant to hold the room with that upload, but one that has begun holds none. So [some cases remain](text-takes-the-room-of-its-file.md).

**Cost.** Up to three more small commits for a letter of several, and twice that for a bulletin. Four tests had used a file that never fits to get a letter that is not all sent. One now expects a draft, and three use a file that fits, but not beside its text.

**Test.** `page/letter_of_9_mib_goes_in_part.py`, and "a text with a file that can never fit stays a draft" in `tests/browser/choices.test.js`.
