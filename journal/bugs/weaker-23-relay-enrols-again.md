# A machine that enrols again counts as another relay (W23)

**Found by.** The project's own documents, which admitted it.

**How it showed.** By reading: one spy that moves to another slot while a message is retried sees two of its shares.

**Cause.** The cap is counted by slot.

**Fix.** None is possible. With a new key and address, the spy's enrolment is byte for byte what a new machine would send, and a spy can hand its
shares to a fellow anyway. Within one operator the move gains nothing beyond a further slot of the 26, and the operator must sign for each.

**The claim of no fix does not stand as written.** An independent reader (a model) saw this way, which nobody has tried. Bind each slot of a ledger to
its relay's key. One machine in two slots at once has no fix.

**Our answer.** That binding does not make the stronger promise true. A spy that can enrol again needs no move: it keeps its first slot, and takes a
second under a new key. Any rule that counts keys or slots counts it twice, and nothing in an enrolment shows a machine. The binding would also strand
messages under plain churn, since a slot's next holder could carry nothing. So we did not build it.

**A further reader (a model), on that argument.** Stands. Nothing that a relay can show proves that it is not also another relay. A spy with two keys
is two spies to any rule. Binding slots to keys would stop only the spy that gives up its first slot, which it need not do.
