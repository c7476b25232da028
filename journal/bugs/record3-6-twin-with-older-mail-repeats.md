# Collected mail came again after a twin had delivered the mail of two starts

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A running office was copied and cut off. The copy delivered the mail of the living start, then that of the start before, and wrote in 70
channels. When the office returned, its message was delivered again, unmarked.

**Cause.** [The earlier fix](core-twin-repeats-collected-mail.md) kept the cursors of one other incarnation, the last to deliver. Here that was the older one.

**Fix.** A recipient also keeps those of the incarnations before that, the latest first, as far as they fit into 64 cursors.

**Test.** `tests/bugs/rollbacks/twin_with_older_mail_repeats.py`.

**Cost.** Up to 64 more cursors for each sender.

**Tried.** Keeping four incarnations whole. It kept too many where each uses many channels, as `offices_that_never_meet_forget_cursors_and_lose_no_mail` showed.

## An original with many channels

**How it showed.** Only by reading, at first: an original that had used over 64 channels did not fit. A test of the protocol then showed it, with a copy that had restarted once.

**Fix.** What must be remembered of an incarnation is one number, above all its deliveries, and the watermark already had a place for that. In place of whole incarnations that fit, each of the last 64 now keeps that number and its
last cursor. The cursor's rank says which is the oldest, so no stored row changes. A message below the number is skipped, and its sender reports `maybe_delivered`.

**Test.** The hostile `an_office_repeats_nothing_after_its_copy_has_restarted_and_used_many_channels`, which was seen to fail before.

**Cost.** Up to 64 numbers more for each sender. A returning original may report mail as `maybe_delivered` that it would have learned to be collected.

**Set aside.** The original could mark its mail when a greeting names an incarnation that it does not know. But a restored sender hears the same, so all its keyed mail would be marked. And by mailbox the mail arrives before any greeting.

**What is left.** A recipient cannot tell an incarnation that has crashed from one that lives on elsewhere, and must forget them some time. The repeat now needs a copy that delivers to that recipient in over 65 starts,
while the original runs on, cut off. No memory is enough for that, so the repeat is now marked. The original knows what the recipient cannot: that it had made offers in this very start before it heard of an unknown incarnation.
A restored sender has made none, which answers the objection above. The test is `an_office_repeats_nothing_unmarked_however_often_its_copy_has_restarted`. It is still unmarked if the original takes a new epoch
and then seals that mail for a mailbox, before it has spoken to the recipient. That was found by reading. The recipient's [horizon](../horizon.md) has since replaced the sender's guess, on both routes.

`an_office_repeats_nothing_however_often_its_copy_has_restarted` shows what is left, and is expected to fail.

**Why no exact answer exists.** In one history the copy delivered message m, and in the other it was cancelled there. The copy then restarts until the recipient, whose memory is bounded, has the same state in both. The original never heard of either.
Its offer of m is delivered in both, which repeats it in the first, or refused in both, which withholds sound mail in the second. Refusing with `maybe_delivered` would keep promise 1, so this is no proof against that design. It was not built:
it would also fail the new mail of an office that a snapshot took back by 65 starts.
