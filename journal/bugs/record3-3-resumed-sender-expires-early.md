# Held mail of a sender that had been paused failed days before its deadline

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A virtual machine was paused for five days, and was given mail as it woke, for a recipient that it knew to be away. The recipient dropped that mail on the third of its seven days, and it read `superseded`.

**Cause.** The sender sealed the deadline at once, by the old time. The step of its clock then [moved the row's deadline](store-5-resumed-machine-expires-new-mail.md), and not the parcel's.
That was [a known cost](record2-2-late-parcel-outlives-deadline.md) of an earlier fix.

**Fix.** Mail is sealed only once a ping that left after its acceptance has brought a clock that agrees with network time, and any step is on disk. Two relays are asked, twice a second.
Mail that the office has kept in touch with its relays for two minutes needs no such answer, so relays whose clocks all differ only delay it.

**Test.** The simulator's `held_mail::mail_that_a_sender_takes_as_it_is_resumed_is_sealed_with_its_whole_deadline`. The tester's script passes too.

**Cost.** `held` comes one round trip to a relay later.

**Rejected.** The tester proposed to seal the mail again after a step. The first parcel lies ahead at the mailbox, so the recipient would still skip the message.

**What was left.** One relay's answer was enough, so a jammer that guessed the length of the pause could still have such mail fail early. [Stamps](../deadlines.md) replaced this fix.
The simulator's `jammers_that_guess_a_pause_shorten_no_sealed_deadline` shows that.
