# A channel that had mail at the upgrade from 0.3 keeps a number that confirms its name

**Found by.** The project's own documents.

**How it shows.** Version 0.3 numbered a channel by a plain hash of its name. A channel keeps that number until none of its mail is unsettled. Whoever has stolen either office's key, and sees
their control frames, can test a guess of the name against it.

**Test.** `new_mail_hides_the_name_of_a_channel_that_had_mail_at_the_upgrade` showed it.

**Why it is open.** Nothing was tried in code. The old mail must keep its number: its shares are fixed, and the recipient's cursors go by it. So the frames confirm the name for as long as any of that mail
is unsettled, whatever new mail does. A new number for new mail helps only afterwards, in a channel that is never idle. It needs order between two streams, on both routes, and also when a recipient
that lost its disk is sent the old stream's mail again. All order rests on there being one stream, so that would put send order at risk.

**What to do.** Let the channel's mail be collected, and send nothing in it for that moment.

**A further reader (a model), on that argument.** Does not stand. The cursors must keep the old number, but the frames need not carry it. Fix: the
sender draws an alias for each such stream, and tells the recipient in a small message that goes by shares, on a reserved channel. Control frames and
sealed receipts then use only the alias. Neither office names that stream in a frame until the recipient has stored it. A recipient that has lost its
disk is told again. Each end turns the alias back into the number as it reads a frame. There is still one stream, with the same cursors, shares and
ledgers, so order is untouched. A thief who sees control frames does not see enough shares to read the alias. The cost is a change of the wire format,
and one small message ahead of that channel's mail. Frames that have already left stay as they are. The test should then look at the frames, and not
at the stored number.

**Half fixed.** New mail now gets a keyed number that follows from the old one, so the office can tell which stream it comes after. It is neither offered, sent nor sealed until the old stream's mail has arrived.
The fear for order was wrong: a recipient already orders a channel's queues by its name, whatever their numbers. A channel that is never idle therefore stops confirming its name once its old mail has settled.
`new_mail_has_another_number_and_follows_the_old_also_to_a_recipient_that_lost_both` tests the direct route. The route by mailbox has no test.

**Cost.** By mailbox, the first new mail waits for the old mail's receipt. Until the old mail settles, the channel counts twice against the 100.

**Still open.** The old mail's own frames confirm the name until it settles, as they did before the upgrade. The alias would end that, and was not built.
