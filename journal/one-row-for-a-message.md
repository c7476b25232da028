# What a message's row says

**The problem.** A file has pieces, held mail has parcels, and either may have rescues. `exposure` was one stored figure of one of those rows, from the rules of its day.

A tester (a model) proposed folding every change into the message's own row. That needs a new format for rows and history, and a stored figure would still miss a later merger. So `exposure` is worked out when it is read, from every ledger of
the message. Only the time of the first key is folded in, into a field that was there.

`z`, `k` and `worst_coalition` stay those of the first sharing, unless another is further past its cap, so they change only with the rules. `by_operator` has each operator's most in any sharing, and `sharings` counts them all.
We report no sum over sharings: their keys are independent, so shares of two cannot be joined, and a sum would be compared with a cap that does not apply to it.

**Cost.** Showing a message reads its ledgers, which are 512 for the largest file. A bulletin's report and the audit do not, and keep the stored figure.

**Not done.** A parcel's ledger is not in its message's `exposure`, since history does not link the two. The audit has it.
