# The old mail of a key that was brought back passed its successor's later mail

**Found by.** An independent tester (a model), by reading. The simulator confirmed it on both routes.

**How it showed.** An office had queued mail, and was succeeded. The successor's mail was delivered. The first key was brought back, with its old store, and the queued mail was delivered after that.

**Cause.** Order between stores rested on "a key never comes back". Once one could, it was ranked by its return, also for its starts from before. A parcel's recipient took the present key for the latest in the same way.

**Fix.** An ended start of such a key follows another key only if the key's first term does. A parcel proves its order by such a key only if its incarnation has run since the return, and says how often the key has come back. The list of keys follows
the roster, where it was read only at the start.

**Test.** The simulator's `the_old_mail_of_a_key_that_is_brought_back_does_not_follow_its_successors` and `a_key_that_is_brought_back_sends_only_new_mail_past_its_successors_by_mailbox`. Both were seen to fail before.

**Cost.** One record, [of the start that heard of the return](receipts-4-returned-key-fails-new-mail.md).

**What is left.** A process that ran on through its successor's whole term is a twin, and the living incarnation goes on as a twin does.
