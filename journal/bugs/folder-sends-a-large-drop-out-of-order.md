# In a large drop, a newer file goes before an older one

**Open.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "They go oldest first." (docs/applications.md)

**Trigger.** Plain use. On ext4, `out/OFFICE` has thousands of files, and an exporter adds more while the folder lists it. The mtimes differ.

**How it shows.** One inversion among 8,000 files, such as 4080 before 4033. 3 of 3 runs. Two runs with a slower exporter had none.

**Cause.** A listing takes several `getdents` calls, so it can have a later file and miss an earlier one. `quiet_files` in src/mail/folder/outgoing.rs then finds the later one quiet a round sooner.

**Fix to try.** Hold a quiet file back while a file that is less than a round or two younger in `seen` has an older mtime.

**Test.** `folder_sends_a_large_drop_out_of_order.py`
