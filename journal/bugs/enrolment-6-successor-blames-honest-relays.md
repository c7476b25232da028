# A successor's first mail counted bad shares against honest operators

**Found by.** An independent tester (a model), on real processes.

**How it showed.** After `succeed`, `bad_shares_total` rose by 3 to 7 for every operator at each recipient.

**Cause.** For up to 3 s the recipient still holds the sender's old key, so good tags look bad. Blame allowed for a sender with an old roster, and not
for a recipient with one.

**Fix.** A bad tag is counted 10 s later, and only if its sender's key is still the same (`guards/blame.rs`).

**Test.** `a_successor_of_whom_the_recipient_has_yet_to_hear_gets_nobody_accused`.

**Cost.** A jammer shows in the counts 10 s later.
