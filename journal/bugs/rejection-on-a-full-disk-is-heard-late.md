# A rejection on a full disk is heard minutes after there is room

Found by an independent tester (a model). It came with bd698029, which sends rejections as parcels. 0.6.0 passes.

**Promise.** On a full disk "the inbox can still be read and collected, and the office resumes by itself once there is room" (docs/store.md).

**Trigger.** A recipient with under 32 MiB free rejects a message. A restart meanwhile lengthens the wait.

**How it shows.** The rejection gets 204. The disk is freed, and later mail is collected. The sender still reads `delivered`, and keeps its copy, for one minute, or two after a restart.
By reading, the wait doubles for as long as the disk stays full, up to an hour.

This fits [the message that was seen once](../fixes-of-0.7.md#leads) to read `delivered` after its collect. That check calls a rejection a collect too, and ends after 45 quiet seconds. Its record is gone, so this is not proven.

**Cause.** `send_rejection_note` in `crates/protocol/src/conversation/rejections.rs` takes the words as told once it has issued the `Deposit`. The store refuses that with `NoRoomToDeposit`, which only the depositor hears.
Each refused note counts as a retelling. By reading, a refused answer to words and a refused sealed receipt are dropped likewise.

**Fix.** On `NoRoomToDeposit`, the unheard words are told again within 10 s, and no retelling is counted.

**What is left.** A refused answer is made again when the words are, and a refused receipt at the sender's next inquiry.

**Test.** `rejection_on_a_full_disk_is_heard_late.py`

The script shows the bug on the program that it was found in. Other fixes landed before this one, and it then passed without it, also with less room or more mail. We did not find out why, so no test yet fails without this fix.
