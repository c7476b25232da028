# A power cut puts a sent file back in `out/`, and it is sent twice

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "Each file appears whole and once." (docs/applications.md) "A power cut must not put a file that has been sent back in `out`." (src/mail/folder/job.rs)

**Trigger.** Exotic. The drop folder is on ext4 with no journal, and the power goes a second after the send. With a journal it holds.

**How it shows.** After `e2fsck` the file is in `out/`, `sending/` and `sent/`, and the recipient gets it twice. 4 of 4 runs.

**Cause.** `Job::send` syncs only the folder that the file has moved to. `move_unless_taken` in src/mail/folder.rs does the same.

**Fix.** `sync_move` syncs both folders, for outgoing and incoming files alike. With no journal, a cut between those two syncs can still leave a file in both.

**Test.** `power_cut_sends_a_file_twice.py`

**Cost.** A sync more for each move.
