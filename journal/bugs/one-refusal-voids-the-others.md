# One stream's refusal by mailbox voided those of all others

**Found by.** An independent tester (a model), as a lead.

**How it showed.** From reading, beside cases of the sweep in which a full table drained too slowly.

**Cause.** A refusal counted only in the sender's present round, and each began a new round. Streams that a later receipt refused had to wait for an inquiry, and so for another shift.

**Fix.** A refusal counts unless its own stream has been recalled since, or the sender has restarted.

**Tests.** None fails for this alone. It was changed together with the table's slack, after which the sweep `sim/full_tables.rs` passed.
