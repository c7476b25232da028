# In a large drop, a newer file goes before an older one

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "They go oldest first." (docs/applications.md)

**Trigger.** Plain use. On ext4, `out/OFFICE` has thousands of files, and an exporter adds more while the folder lists it. The mtimes differ.

**How it shows.** One inversion among 8,000 files, such as 4080 before 4033. 3 of 3 runs. Two runs with a slower exporter had none.

**Cause.** A listing takes several `getdents` calls, so it can have a later file and miss an earlier one. `quiet_files` in src/mail/folder/outgoing.rs then finds the later one quiet a round sooner.

**Fix.** A quiet file waits for an older one that was first seen at most one listing after it. To wait for every older file would let a stream of `cp -p` hold new files up for ever. `due` in `outgoing.rs` has a unit test, since the script shows the race only at times.

**Test.** `folder_sends_a_large_drop_out_of_order.py`
