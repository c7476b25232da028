# The printed download spliced a new file onto last week's

**Found by.** An independent tester (a model), on real processes.

**How it showed.** With last week's `survey.zip` in the folder, the saved file had the right size and the old one's start. `curl` exited 0.

**Cause.** `-C -` resumed whatever had that name.

**Fix.** The download is named for its message's id, and is renamed only when it is whole.

**Test.** `resumed_download_splices_two_files`, and the sweep `printed_commands_under_faults`.
