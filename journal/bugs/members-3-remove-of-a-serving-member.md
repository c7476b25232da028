# `member remove` erased the only copies if the member was away for two seconds

**Found by.** An independent tester (a model), on real processes of 0.4.0.

**How it showed.** An office grew from one member to three, and the first was removed. While its mail was being copied, it crashed and was
started again. The command exited 0, the member shredded its `data`, and 238 to 244 of 250 messages were lost, with every disk sound.

**Cause.** The command repeats its request, and the leader turned any silence of 1 s into "dead". A dead member went whatever it held. The
mark also stayed after the member had returned.

**Fix.** Three rules. A member that has answered the command once is living until that command ends. Entering the view withdraws the mark of
death. And even a dead member goes only once each blob that it held has a copy that counts at a member which stays; otherwise the command
fails after 15 s and says why. `--lose-mail` overrides the last rule, and only for a member that does not answer. While any content is
unadopted, every leaving member counts as a last holder.

**Test.** `crates/group/src/sim/removals.rs` has a scenario for each rule, and `tests/bugs/members/remove_of_a_member_that_restarts.py` the
first case.

**Cost.** `replace` waits until the other members have read their copies, if they have just restarted. On a large store it may time out
first, and must then be repeated. After more losses than the office tolerates, it needs `--lose-mail`.

**Tried or weighed.** Deciding "dead" once, at the start, is not enough by itself: the member may be restarting at just that moment. We also
weighed waiting without end while the others verify, but a holder that cannot finish would then leave the operator with a spinner and no
reason.
