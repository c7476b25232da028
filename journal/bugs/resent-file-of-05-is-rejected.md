# The upgrade erases part of a file that 0.5 is sending again, and the file reads `delivered`

Found by an independent tester (a model). `f7fbb5d2` brought it: the program from before passes.

**Promise.** In an upgrade no mail "is lost unless its deadline passes" (CHANGELOG.md). `delivered` means "It is on the recipient's disk" (docs/api.md).

**Trigger.** Under 0.5, a large file's later pieces fail at their deadline, and a note on that channel then arrives. The user repeats `send --wait`, as 0.5's guide says, which queues only the failed pieces. The recipient is upgraded before they arrive.

**How it shows.** The recipient rejects the first piece by itself. The others then arrive, and are never joined. The id that `send` printed reads `delivered`.

**Cause.** `Reader::has_gap_after` (crates/store/src/tables/old_pieces.rs) takes skipped positions and any later mail for proof that the file can never be whole. But 0.5 can fill such a gap later. The sender's state for the file also overlooks a piece that is `rejected`.

**Fix.** It rejects only once the channel has had mail with an origin, which only 0.6 and later give. No piece can follow that in its channel. The wrong guess was that a failed piece is never sent again.

**Test.** `resent_file_of_05_is_rejected.py`
