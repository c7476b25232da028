# "Run the same command again" failed, and the change was never published

**Found by.** An independent tester (a model), on real processes.

**How it showed.** `operator vacate` or `delegate rename` failed after signing, for a missing folder. The repeat said that there was no such name,
which read as if it were done.

**Cause.** The change was recorded in the signer's folder first, so the name was gone there.

**Fix.** The folder of `--out` is checked before anything is signed. A command with `--office` first publishes what the signer has and the office
lacks. The advice after a failure is `roster update`.

**Test.** `a_change_whose_file_has_no_folder_is_not_signed`, and `tests/bugs/reissues/repeat_as_told_fails.py`.

**Cost.** None.
