# A second attempt to break key ahead

**Result.** No way was found to make a key byte serve twice, or to pass the cap. The checks had three gaps, which are closed. The reviewer, a model,
had not written key ahead.

## What was tried

| idea | why it fails | shown by |
| --- | --- | --- |
| Bring stock back with a restore, at either end. | It is never stored. The stored key is an ordinary one. | `stock::stock_dies_with_…` |
| Take columns, fail the keying, and take them again. | `take` moves `spent_below` before the split starts. | Explorer seeds with remainder 10, which break the random source and crash between steps. |
| Spend, after a merger, stock that left before it. | A change of rules discards it, and the joint ledger is checked under the new rules anyway. | `stock::stock_that_left_before_a_merger_…` |
| Repair a stocked share through a copy, after its relay was replaced. | A row's lane is its share's lane in the ledger, so the slot and the copies have no other share. | `stock::a_train_on_stock_…`: 40 messages, all 120 relays replaced. |
| Use a relay that saw a row which the message then leaves out. | That row is independent of the message, and its columns are never offered again. | The checker counts by bytes, not by manifests. |
| Let jammers drop rows by their values, and so steer the key. | Rows that they did not see stay uniform, and a dropped row gives way to fresh key. They fix only values that they already hold. | Argument only. |
| Spend fewer rows than `z`, or stock that ends inside a train's second message. | The other shares keep their fresh values. | The rank test. |
| Sleep a laptop past the hour. | The node's clock is `CLOCK_BOOTTIME`. | Read in `net/clock.rs`. |
| Fail a member over, so that column numbers restart within one incarnation. | The new owner draws new bytes, and the recipient drops its stock with the term. | Explorer seeds with remainder 5 earn stock, and demand no `undecodable`. |
| Have a stolen recipient make the sender key a message twice. | It did not fail: see below. | `stolen_recipient::asking_again_…` |
| Resume a virtual machine twice from one memory image. | It works, and cannot be detected without a round trip before each keying. | Stated in the threat model. |

A stolen recipient could claim a message whose key was still on its way to the disk, and then call it damaged. The sender loaded it without its key
and keyed it again. The store refused the second key, so nothing leaked, but a peer's bytes had reached an inconsistency. Such a load now waits for the key.

## Gaps in the checks

| gap | now |
| --- | --- |
| No planted bug tried the rank test, or the check across restores. | `StockPaddedWithZeros` and `TrainHasOneKey` fail the rank test. `StockComesBack` and `StockOutlivesRecipient` fail the simulator. `StockOffLedger` and `StockSpentTwice` already failed the taps on real processes. |
| Stock met faults only by chance: 342 of 40,992 messages in 400 seeds spent any. | One seed in twelve keeps earning it. |
| The search missed stock when a share began in the last seven columns of a batch (seed 105834), and the cross-check then raised a false alarm. | It looks from each of the first eight bytes. Up to seven bytes at the start of such a share are still not followed. |
