# A message's `exposure` leaves out its parcels

**Fixed in 0.8**, as [Answers that claim too much](../answers-that-claim-too-much.md) tells. This page is as it stood before. Its script came with c25a5710.

**How it shows.** Mail that left only sealed for a mailbox has no `exposure`. If it also went directly, that counts only the direct sharings. The audit has every parcel's ledger, and each keeps its cap.

**Cause.** A parcel is a message of its own. Its original names it only until it is held (`Carriage::Deposited`), and a settled `SentRow` names neither its parcels nor its original.

**Design.** `time_keying_of_whole` already finds the original when a parcel is keyed. It would add the parcel's order to that row, the history would keep those beside its rows, and `ledgers_of_all_pieces` would follow them.
That changes the store's format, so it was not attempted. Following `Deposited` alone would show a figure that vanishes once the mail is held.

**Test.** `states/exposure_leaves_out_parcels.py`, which is expected to fail.
