# After a merger, `exposure` still says that the worst coalition is within the cap

Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `worst_coalition` is "the most shares that any coalition can see over all attempts" (docs/api.md). `status ID` says "The most that each can ever see".

**Trigger.** Plain use. A message is delivered, and the root then runs `same-owner`.

**How it shows.** `audit check` says "the worst coalition could see 42 shares, and only 34 reveal nothing". For the same message the API and `status ID` say 34 of 34. 4 of 4 runs, and the control passes. From reading: the staff page then says "Even they learn nothing", and its "They could learn part of this message" can never show.

**Cause.** `Transfer::on_split` (crates/protocol/src/conversation/send/transfer.rs) stores the figure at keying. `exposure_view` (crates/api/src/outbox/messages.rs) has the present roster, and uses it only for names.

**Fix.** It is worked out when it is read, from the ledgers and the present rules. See [What a message's row says](../one-row-for-a-message.md).

**Test.** `exposure_hides_a_merger.py`
