# A clean stop of all members marked mail that was still waiting

**Found by.** An independent tester (a model).

**How it showed.** All members got SIGTERM. Mail that was first sent after that arrived as `redelivered`, and a cancelled message failed with `maybe_delivered`.

**Cause.** Members never logged `Stop`, so the next incarnation could not vouch that it held all that the last one did.

**Fix.** The planned stop after which those that have stopped leave no majority ends the incarnation in the log's own state: all leave the view, and whoever enters next begins another. Those who are stopping then log a second
entry, and only that makes the store vouch. A leader that finds nobody to take over stays for up to a second, so that members who stop together can log this.

**Test.** `tests/bugs/rollbacks/clean_stop_of_members_marks.py`, `a_planned_stop_of_all_is_on_their_disks_whether_they_stop_together_or_in_turn` and
`a_planned_stop_ends_no_incarnation_while_a_majority_runs_outside_the_view`. In every seed, the simulator checks that no store vouches for an incarnation that confirmed more.

**Cost.** With two members, a planned restart of one also restarts the other in its own process, and ends all leases. A stop can take a second longer.

**Ways that fail.**
- Logging `Stop` and nothing else: the incarnation could go on, and a disk copied at that entry would vouch falsely.
- One entry: its own leader may lose it and go on, and a later incarnation, on old disks, commit it.
- Counting as gone all who do not serve, or do not answer, as our first version did: when a voter that was only cut off returned, both that ran restarted, and waited for the one that had stopped.
  `two_go_on_without_one_that_stopped_while_the_other_was_cut_off` shows it. So only planned stops count, and after a crash of one member, stopping the other two still marks mail.
- Ending it at every planned stop: members that restart for a new incarnation would restart each other for ever.
