# A stalled member wrote an old draft over a sent letter

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** The keeper was paused in a save. The writer changed and sent the draft through another member. The first resumed, and its
write replaced the sent copy. Each list of Sent then aborted a member, also after restarts.

**Cause.** Two causes: [the log took a former keeper's write](members-5-draft-lost-when-the-keeper-moves.md), and [a letter that did not fit
its dispatch aborted the node](clients-2-showing-a-draft-aborts.md).

**Fix.** Both of those fixes. A store that 0.4 left in this state now lists the letter as damaged, and it can be removed.

**Test.** `tests/bugs/page/stalled_member_rewrites_letter.py`, and `crates/node/tests/api/page.rs`,
`a_letter_that_does_not_fit_its_dispatch...` for such a store.

**Cost.** None.
