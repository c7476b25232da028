# Held files cross the recipient's link twice, if two senders are on when it returns

Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** The sender leaves held mail "to the mailbox for as long as that keeps arriving, so that nothing large crosses the link twice" (docs/mailbox-protocol.md).

**Trigger.** Plain use. Two offices each have a file of 16 MiB held for a third, whose downlink is 40 Mbit/s. Both are on when it returns.

**How it shows.** The mailbox sends 138 MiB of shares, which is both files. The senders send 52 and 34 MiB directly as well. 4 of 4 runs, and 3 of 3 with a recipient of three members. With one sender it does not happen: 2 of 2.
- Cause (from reading): `Depositor::on_ack` (crates/protocol/src/mailbox/depositor.rs) waits for as long as one piece needs on the whole downlink. The mailbox shares that link among its senders' streams, so each piece comes later. Once the wait has ended, no progress renews it.

**Fix.** The sender waits for as long as 32 messages of its own size take, since a mailbox serves that many senders in turn. Small mail so still goes directly soon, where a second copy is cheap. The wait ends at once when the recipient stops fetching, and begins again if it resumes. Waiting for as long as the recipient says that parcels are offered would let a mailbox hold mail back for ever, by sending a share every two seconds.

**Cost.** If the mailbox has lost a large message, and keeps its recipient busy with other mail, the direct copy leaves later.

**Among members,** only the one that talked to the mailbox knew that the office was fetching. It now tells the others through the log, once a second. The script has both kinds of recipient.

**Test.** `held_files_cross_twice.py`
