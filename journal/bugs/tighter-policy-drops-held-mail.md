# A tighter policy made a mailbox drop held mail

**Found by.** An independent tester (a model).

**How it showed.** A recipient's shift ended halfway through a held report, and the policy was then raised. Neither the report nor the note behind it came in the next shift.

**Cause.** The mailbox gave up the parcel whose ledger failed, and the recipient refused the next for lack of it. The sender gave its own message up for the ledger of a direct try.

**Fix.** [One rule](../only-a-bad-body-fails.md): parcels and messages are rescued alike.

**Test.** `policy/tighter_policy_drops_held_mail.py`.
