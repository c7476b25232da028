# `member replace` was refused, removed the member anyway, and could not be repeated

**Found by.** An independent tester (a model), on real processes of 0.4.0.

**How it showed.** Member 3 was gone and member 2 waited for it. The command's word made member 1 restart, slowly. The command failed with
no folder, member 3 was removed all the same, and the repeat said "there is no member 3".

**Cause.** "Too few voters are running" was a final refusal, though the command itself had caused it for a moment. And the command looked up
the member's address among the present members.

**Fix.** That answer is now one to ask again after, and is shown only if it lasts. The log remembers the member that was removed last, with
its address, so a repeat of `replace` goes on to its `add`, and a repeat of `remove` succeeds.

**Test.** `a_removal_waits_for_a_voter_that_is_only_restarting` in `crates/group/src/sim/removals.rs`, and
`tests/bugs/members/replace_refused_yet_removes.py`.

**Cost.** A removal that does lack voters is refused after 15 s, and no longer at once.
