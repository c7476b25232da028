# A wiped sender's new mail is marked when its old mail comes late by mailbox

**Found by.** An independent tester (a model), with `outside_check.py --seed 6103 --mailboxes`.

**How it showed.** Three messages that nobody had seen were marked `redelivered`, at a recipient that had never crashed. Their sender had been wiped a second earlier, and accepted them on its new store.

**Cause,** from the record, the logs and the code. The recipient had never had mail from that sender, so its first greeting can have named none. 50 ms before the three arrived, it took the lost store's mail from its mailbox,
and the sender then warned `outbox_lost`. `Outbox::on_unknown_incarnation` took such news for a twin's work if the living start had made offers, and doubted all that was keyed.
The explorer met the same in seed 1007 ([unwitnessed.md](../unwitnessed.md)), and the simulator's checker excused it. The outside check did not.

**Weight.** It errs on the safe side: nothing is lost or repeated. But a run of the outside check with `--mailboxes` can fail on it.

**What did not force it.** Wiping a sender and writing at once, to recipients that were paused, restarted, sending or had mail held: about 90 tries on real processes, with no mark.
In all of them the recipient had had mail from the sender before, which probably hid it. The held mail must arrive between two greetings of one handshake.

**Options.** Skip the doubt if the unknown start's epoch is below the first that the living start held, which no field has yet. Comparing with the present epoch is not safe: an office that has heard of
a twin from one peer has claimed a higher one before it hears from the next, and would then mark nothing there. Or admit the mark in `promises.md` and in the outside check.

**Seen again** in CI's `--seed 4 --mailboxes`, with two marks. The recipient came back from a shift off at the time when the sender was wiped, and the sender wrote to it 1.4 s later.
The recipient logged `sender_replaced` for two of the sender's lost starts, 2.5 s apart, and the marked mail was delivered at about the second. So it had had mail from the sender before:
what matters is probably that a lost start's held mail arrives after the living one's first offer. A sender that is rolled back several times while its recipient is off may force it.

**Confirmed** from that run's record. The lost start's mail was delivered at 9567.182 s, the sender warned `outbox_lost` of it at 9567.197, and the two marked messages were delivered at 9567.208.
The recipient had only ever stopped cleanly, so no other rule could mark them. The race is rare: 24 more runs of that build and seed had no mark.

**Fix.** The sender no longer guesses. The recipient [knows what it has forgotten](../horizon.md). The checker's two excuses for this, a lost start's held mail and a renewed mailbox, are gone.

**Test.** `a_lost_starts_mail_that_comes_late_by_mailbox_marks_no_new_mail` keeps the mailbox off until the new mail is keyed and one share short. It failed before.
