# After a restart, no documented request ends a delay

Found by an independent tester (a model). `1d77b8da` made it.

**How it shows.** A worker puts a message off for a day, and the office restarts. A release then gives 204 and ends nothing, with or without the entry's `claim`. All later mail of that sender and channel waits for the day. By the code, so it is with a dead worker's lease.

**Promise.** "A release with neither `claim` nor `delay_s` ends the delay, where it would end a lease" (`docs/api.md` of 0.6.0). There a restart ended all others.

**Cause.** `end` in `crates/protocol/src/store/claims.rs` refuses a release with no claim for mail from before the last start. A delay has the claim `DELAY`, so the worker's own does not match either.

**Fix.** A release with no claim ends the delay of mail from before the start, since no worker holds it. A dead worker's lease still needs its claim, or must run out.

**Test.** `claims/nothing_ends_a_delay_after_a_restart.py`
