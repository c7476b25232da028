# A reply for someone who has left can reach a namesake

**Found by.** An independent tester (a model) in 0.7.0. 0.6 has it too.

**Promise.** A letter on a person's channel is private, and the answer to one from an office's own link goes to `office only` (docs/page.md).

**How it shows.** Omar's first token is made with `--channel omar`, revoked, and made again as a personal link. He leaves, and that is revoked too. Headquarters writes to `omar`, and his office's own link presses Reply. The answer quotes the letter, and another Omar at headquarters reads it.

**Cause.** `is_personal_channel` (crates/api/src/access/tokens.rs) judged a name that has no token by the first that was revoked, since only that record was kept.

**Fix.** Each revocation of a personal link leaves a mark: `token-NAME.left` at a plain office, by a rename that needs no room, and a document at a member. An office that grows takes its marks along. We did not call every revoked name private: answers on a programs' channel would go astray once its token is replaced by one of another name.

**Limit.** A second token that 0.6 revoked left no trace. Make and revoke that link once more.

**After a lost disk.** The marks were in no backup. One of 0.7 now lists each name that is or was a person's, and `restore` marks them all, also from a member's notes. `backups/restore_forgets_a_leaver.py` shows it.

**Test.** `tests/browser/replies.test.js`: "a reply for someone who has left does not reach a namesake", and `page/members_forget_a_leaver.py`.
