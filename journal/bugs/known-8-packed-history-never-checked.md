# Damage to a member's packed history is found only when it is read

**Found by.** The developers (models), in 0.4.

**How it showed.** By reading: the background check left the history out. A bad block stayed for good, and a snapshot could pass it on.

**Cause.** A pass over a long history takes hours, and would have held up the check of the live rows.

**Fix.** The history has a check of its own, 64 blocks a step. A member that finds a bad block asks the others, and copies its database afresh
if one has that block whole. If none has, it warns once, since a copy would mend nothing and would be repeated for ever.

**Test.** `a_member_finds_a_damaged_block_of_its_history_that_nobody_has_read_and_copies_it_afresh`.

**Cost.** A fiftieth of a core at most. One bad block costs a whole copy of the database, taken only while the office can spare the member.
