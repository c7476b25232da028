# Churn can make accepted mail fail as `stranded` (W26)

**Fixed in 0.6** by [rescues](../rescues.md). The rest of this page is the reasoning from before, whose premise was that a message is shared once.

**Found by.** The project's own documents, which admitted it.

**How it showed.** Two operators of twelve go after a message was keyed. It fails after two minutes, though a new plan would work.

**Cause.** A ledger is never extended, since the relays that have gone may have seen their shares.

**Fix.** None: the promises ask for this. The lost slots' shares count against the cap for good, so giving them to other relays would pass it. That
leaves waiting, which holds up the channel until the deadline, or failing with a report. The brief allows both. Sharing it afresh is safe, and is what
the sender's program does when it sends it again.

**Two ways that a second reader (a model) saw.** Neither was built.

- Waiting until the deadline delivers the mail only if the operators come back. Order makes all later mail of that channel wait too, for 7 days by default,
  where it now waits two minutes. Promise 1 is kept by the report, and promise 5 asks for a wait only while there is no safe plan.
- Ledgers that outlast two operators move the case to three. A ledger that outlasts any loss after which a new plan works would have to decode from any 33 relays
  outside the largest operator, so it has `k` = 1, and costs over 30 times the message.

Sharing it afresh under its own id would deliver it with nothing leaked, but would make [a second sharing](weaker-21-cap-for-each-sharing.md) routine.

**Test.** The simulator's `mail_under_way_outlasts_the_loss_of_two_operators` is expected to fail.

**A further reader (a model), on that argument.** Stands. A plan that uses its cap leaves no room at the other operators for the lost shares. Nobody
can prove that the dead relays saw none. A fresh sharing breaks R6. A longer wait helps only if the operators return, and holds up the channel against
R21. The failure is reported, so promise 1 holds.
