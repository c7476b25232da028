# One damaged message stops the printed bulk reader for all senders

**Fixed.** Found by an independent tester (a model).

**Promise.** [The guide](../../docs/api.md), of both readers: "What is not whole yet stays in the inbox, with the later mail of its sender's channel."

**How it shows.** One bit goes bad in a message whose sender is off. The bulk reader exits with `corrupt` at every start, and takes no other office's mail until that sender returns. The printed worker goes on. The README names the 500 only for a spent budget.

**Cause.** `/v1/inbox/bodies` gives 500 if its first message is damaged, so `must_wait` never sees the entry, and the reader gets no cursor to pass it.

**Fix.** The guide's reader lists first, and asks with `POST /v1/inbox/bodies` only for what need not wait. `GET /v1/inbox/bodies` still ends before damage: a reader of 0.6 would otherwise take later mail of that channel out of order.

**Cost.** One more request for each thousand messages.

**Test.** `receiving/printed_reader_stops_at_one_damaged_message.py`.
