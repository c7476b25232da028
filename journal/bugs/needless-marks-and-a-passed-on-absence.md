# An old crash marked sealed mail, and one jammer could prove an absence

**Found by** the explorer and by reading, while [early offers](../early-offer.md) were built. Both are older than those.

| how it showed | cause | fix |
| --- | --- | --- |
| A recipient had crashed long ago, and now stopped cleanly in a session. Sealed mail that then came directly was marked `redelivered` (seed 5015). | A frame in an open session has no greeting. The next start cannot tell from it whether it was ever offered mail, so it told of every gap that it had ever had. | While a sender has sealed mail, its frames name the incarnation with the last offer. |
| One jammer could have a sender seal a needless copy for a mailbox. | `ABSENT` counted for the relay that delivered it, though another had passed it on. | Only a relay's own answer counts. |

The recipient could have taken the echo for that name instead. But a sender that has never offered sends no greeting either, and its sealed mail would then lose a true mark.

**Still open.** Seed 5339 looked the same, and has another cause. A mailbox restarts after its first run on a new disk, so it may have lost a run. It has never met the recipient, which tells of an old crash.
A greeting does not say when that was, so the mailbox doubts all that it holds. The fix needs a date in the greeting.

**Tests.** `an_old_crash_marks_no_..` in `marks.rs`, and `one_jammer_cannot_prove_a_recipient_absent_through_honest_relays`.
