# Two members differ, the third is behind the log, and all stay stopped

**Found by.** The developers (models), in 0.4, with the group's simulator.

**How it showed.** One member's database is damaged while the third voter is away or wiped. The two stop. The third returns, but it would
have to copy one of the two, so it cannot decide. The office stayed stopped until somebody moved the damaged database aside.

**Cause.** Each member checked its own database and said what it found, but none acted on that, since an intact file can hold a wrong outcome.

**Fix.** If every other voter lacks the entry, is damaged too, or is intact and agrees with the other intact ones, a damaged member stops
testifying and copies an intact one. That is what the guide told the operator to do, except that the member keeps its bodies. An intact
file with a wrong outcome beside a damaged one would be a second fault, and the operator could not have told either. While the third is
only away, both still wait for it.

That check was at first only SQLite's, which passes a row whose checksum fails. It now reads every live row too, and a member fails it if it has met damage that no majority has matched.

What is left has no fix. If both pass, swap the two in thought: the run in which the other one is wrong gives every member the same bytes to judge by. The third has no earlier state from which to work the outcome out,
since a replica keeps only its latest. Any rule therefore picks the wrong one in one of the two runs, copies it to all, and confirms its outcome, such as a second message under a used key. If both fail, the same holds.
The office promises to stop and erase nothing rather than that. So they stay stopped: `two_replicas_that_differ_and_both_pass_their_checks_go_on_when_the_third_is_behind_the_log` is expected to fail.

**Test.** `a_damaged_replica_gives_way_to_an_intact_one_when_the_third_is_behind_the_log`, and on real processes
`of_two_members_that_differ_the_damaged_one_gives_way_when_the_third_has_lost_its_disk`. The simulator's operator no longer breaks ties.

**Cost.** One more field in a member's pulse.

**A further reader (a model), on that argument.** Does not stand, where both pass. The two runs look alike only because the digest covers effects, and
a replica keeps nothing earlier. Both can change. Fix: keep a keyed sum of the hashes of all rows and index entries, update it with each write, and
make it part of the matched digest. Also keep the old rows of each entry until it is matched. In a tie, each member undoes the unmatched entries on a
copy, and computes the sum afresh from its disk. One that misses the sum which a majority had matched is the damaged one, and copies the other. If
both meet it, they have the same state, and apply those entries again. The cost is a hash for each row written, a short undo log, a new format, and a
full read in a tie. Nothing is confirmed that a majority has not matched, so R25 holds. They must still stop if both are damaged, or differ again.
