# The scrub never reread a copy written since the members last changed

**Found by.** An independent tester (a model), on real processes of 0.4.0.

**How it showed.** One block under recent mail was damaged. Nothing found it in 11 minutes, where a pass takes 6 s. A loss that
`failures_to_spare` allowed then lost the message.

**Cause.** A pass ended at the next address in the mender's copy of `Members`. That copy is refreshed only when a member's standing changes,
so in a calm office each pass ended where the catalog had ended at the last change of view. Repair used the same stale figure for its pass
over outgoing mail.

**Fix.** Both ask the catalog where it ends. Two other ways to starve a pass went with it. A reader's suspicion moved the pass's position,
so repeated ones kept it from ever going on; a suspect is now read on the side. Any error in the mender sent the pass back to its start; a
step that finds a flaw now simply does not move on, so nothing needs to start over.

**Test.** `damage_to_mail_that_came_since_the_members_last_changed_is_found` and `false_suspicions_hold_up_no_pass` in
`crates/placement/src/scrub/tests.rs`, and `tests/bugs/damage/scrub_never_reaches_new_mail.py`. The simulator's processes now see `Members`
as late as the node's do.

**Cost.** One more query for each pass.
