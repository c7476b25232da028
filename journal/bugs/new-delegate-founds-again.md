# A new delegate key founds a second quorum

Found by an independent tester (a model). [The fix for restored folders](words-that-no-node-can-doubt.md) had missed it.

**Promise.** No split leaves a quorum on both sides.

**How it shows.** The delegate's key is lost, and the root appoints another on its own file, which lists no office. That key's first enrolment founds the network on a rebuilt side, unasked. Both sides are confirmed.

**Cause.** Its folder is truly the one that `key new` made, which was all that a founding needed.

**Fix.** Only the first delegate's key founds unasked. A later one prints the command.

**Cost.** A key that is rotated before any office is enrolled takes that one command.

**Still open.** If a copy of the first folder founds the network, the untouched original can found it again (`original_delegate_founds_again`). It is then the same as at a true beginning.
The copy's message and the guide say to update it. To ask for the command always would end this, but the steps of 0.6's guide would then give a network that moves no mail.

**Tried, and undone.** The folder founded unasked only if no operator had signed more than the enrolments of its present relays. The script then passed.
But a network that is truly new moved no mail if a relay had been replaced or vacated before its first office: the control of `restored_delegate_founds_again` failed, and so did the set-up of `banned_host_returns_after_a_vacancy`.
That control's folder has seen the same commands as this bug's original, so nothing in the folder can tell the two apart. What is left is to ask in both.

**Test.** `quorums/new_delegate_founds_again.py`
