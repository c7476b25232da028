# An office that was off refuses a published ban

Found by an independent tester (a model). It came with [the fix for retired keys](retired-key-lifts-its-ban.md), and no release has it.

**Promise.** Offices stop using a banned relay, and `--remove` ends a ban (docs/jammers.md).

**How it shows.** One ban is lifted while an office is off. Another is published while a rotation's draft is with the root. Until `take-over`, the office keeps the first ban and uses the second relay.

**Cause.** It left out every list of the retired key that lacked a ban of its own, however old that was.

**Fix.** The pin says which list the root saw. A node whose own is no later goes by the pin's bans.

**Cost.** A pin's page has one more field.

**Test.** `jammers/absent_office_misses_a_ban.py`

## If the first ban too was made after the draft

**Cause.** A sync brought the rotation first. The office then refused the list, which a thief of the retired key could have signed to free that relay.

**Fix.** A peer that still goes by the list's key is sent the list before the rotation, as if it had never been off.

**Cost.** Such a peer also takes a thief's list from a relay that had missed the ban. A jammer could always have given it that before the rotation.

**Tests.** `jammers/absent_office_keeps_a_lifted_ban.py`, which now waits until every relay has the rotation, and `a_node_that_missed_a_rotation_takes_the_bans_that_came_before_it`.

**What is left.** An office that hears of the rotation first, as from a file, still refuses the list until `take-over` (`jammers/rotation_by_file_keeps_a_lifted_ban.py`, expected to fail).
It could take a list that a quorum of relays shows. That was not attempted.
