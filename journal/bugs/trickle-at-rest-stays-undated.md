# An office at rest leaves a trickle of mail undated

**Found by.** An independent tester (a model), while trying [the fix for a single message](resting-office-dates-no-mail.md). It is open.

**How it shows.** An office at rest accepts a note every 3 s for one that is off, crashes, and is off for 8 days. Notes from a minute before the crash arrive after their deadline. No upper bound is known.
Three members do the same. The mail is late, and never fails early.

**Test.** `trickle_at_rest_stays_undated` showed it in 8 runs of 10.

**Cause.** Not established. By reading, `office/stamps.rs` begins an inquiry anew if it has had no answer for five heartbeats and more mail has come, and an office at rest may not have asked by then.
That cannot be all: a first control, which accepted nothing in its last 40 s, still showed the bug in one run of two. With only two notes, 40 s sufficed in three runs of three, and 20 s did not in one.
