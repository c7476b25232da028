# A half-received message crosses a thin link again if its recipient has a mailbox

**Found by.** An independent tester (a model), on real processes.

**How it shows.** A recipient is off for 20 s with 80% of a large message in its share log. The sender leaves a sealed copy at the mailbox, and the recipient then fetches all of that.

**Test.** `tests/bugs/mailboxes/mailbox_restarts_half_received.py` is expected to fail at times.

**Why it is open.** It costs only time and bytes. Three ways were weighed, and none was built.

| way | why not |
| --- | --- |
| The sender goes on directly if the recipient has a part | The parcel comes all the same, since the recipient learns what is in it only once it is whole. The link then carries more than now. |
| The sender seals no half-received mail | It would not be `held`, and would never arrive between offices that are no longer on together. |
| A parcel bears a name outside its seal, by which the recipient declines it | That would work. It is a new part of the protocol whose only gain is speed. |
