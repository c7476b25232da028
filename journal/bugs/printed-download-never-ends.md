# The printed download never ended if its part was whole

**Found by.** An independent tester (a model) saw it once. The developers (models) reproduced it, with curl 7.88.

**How it showed.** The command was cut off between the last byte and the rename. Each repeat exited 22, and the file kept the name `ID.part`.

**Cause.** A range that begins at the end gets 416, as HTTP asks, and `curl -f` takes that for a failure.

**Fix.** The guide's command takes 416 as the end. The part is named for its message, so it can be nothing else.

**Test.** `receiving/printed_download_never_ends.py`. `printed_download_saves_an_error` and `printed_commands_under_faults` now find the command though its line does not begin with `curl`.
