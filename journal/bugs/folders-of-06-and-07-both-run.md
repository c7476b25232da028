# Drop folders of 0.6 and 0.7 both serve one folder, and reorder its files

Found by an independent tester (a model). `0d5a8615` made it.

**How it shows.** A `splitmesh folder` of 0.6 that was started by hand outlasts its office's upgrade. One of 0.7 starts on the same folder. Each sends some of the files, and they arrive out of order.

**Promise.** Files go "oldest first" (`docs/applications.md`), and a second command on one folder is refused.

**Cause.** 0.6 locks the folder `.arriving`, and `take_charge` in `src/mail/folder.rs` only the file `.lock`.

**Fix.** Lock both.

**Test.** `folder/folders_of_06_and_07_both_run.py`
