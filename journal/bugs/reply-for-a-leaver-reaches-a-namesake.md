# A reply for someone who has left can reach a namesake

**Open.** Found by an independent tester (a model) in 0.7.0. 0.6 has it too.

**Promise.** A letter on a person's channel is private, and the answer to one from an office's own link goes to `office only` (docs/page.md).

**How it shows.** Omar's first token is made with `--channel omar`, revoked, and made again as a personal link. He leaves, and that is revoked too. Headquarters writes to `omar`, and his office's own link presses Reply. The answer quotes the letter, and another Omar at headquarters reads it.

**Cause.** `is_personal_channel` (crates/api/src/access/tokens.rs) judges a name that has no token by the first that was revoked, since only that record is kept.

**Fix to try.** Note at each revocation that the name was a person's, or take any revoked token that read the channel of its name for one.

**Test.** `tests/browser/open_bugs.test.js`: "a reply for someone who has left does not reach a namesake".
