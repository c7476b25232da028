# One `--key` sent two messages once the file had grown past 8 MiB

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** The repeat exited 0 with a second id.

**Cause.** Pieces have keys of their own, so neither form of the file looked up the other's key.

**Fix.** Each form names the other's key in the header `Rival-Key`, and the office refuses a new message if that one is in force.

**Test.** `tests/once.rs`, `one_key_sends_one_thing...`, in both directions.

**Cost.** A keyed `splitmesh send` at a member waits for one read of the log. Two sends under one key at the same moment, on either side of
8 MiB, can still both pass.

**Tried and set aside.** Sending the first piece under the key itself, as suggested, would have sent again every file that 0.3 or 0.4 had
accepted under the old keys.
