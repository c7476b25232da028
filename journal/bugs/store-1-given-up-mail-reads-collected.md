# Mail that nobody could read was reported `collected`

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A damaged message was given up while its sender was off. The recipient had forgotten other cursors of that sender, which then read
`collected` and erased the only good copy.

**Cause.** A sender takes delivered mail that is said to be skipped below a watermark for collected. It did so before it looked at the ack's list of
lost mail. That list also kept only 32 ranges, and a full table could forget a cursor with losses in it, with the same result.

**Fix.** The sender takes the lost positions out first. A cursor keeps all its lost ranges, an ack names each with the skip that it qualifies, and a
full table keeps a cursor that has any.

**Test.** The simulator's `forgetting::unreadable_mail_that_is_given_up_is_reported_lost_though_other_cursors_are_forgotten`, with 40 separate losses.

**Cost.** A cursor grows by a range for each run of damaged messages that is given up.

**Tried and dropped.** Sending the watermark only for a queue that has never delivered, as the tester suggested, is wrong: a cursor that was forgotten
and made again has delivered, and still hides its earlier mail.
