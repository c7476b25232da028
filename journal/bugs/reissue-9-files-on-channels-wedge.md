# One sender's files on several channels wedged one another

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Eight files of 52 MiB, with 140 MiB of room. Each got one piece, and none got further.

**Cause.** [A first piece waited](files-4-files-together-wedge-a-recipient.md) only for other senders' files.

**Fix.** It waits for its own sender's too.

**Test.** `tests/bugs/files/files_on_channels_wedge.py`, after the tester's, which failed before the fix.

**Cost.** A reader of pieces waits for those files too.

**Still open.** An abandoned file in a channel is taken for part of the next one, which can then fill its sender's share as before. The recipient knows only how much of a channel is uncollected, and must
count that for a piece that is sent again. `tests/bugs/files/abandoned_file_stops_other_mail.py` is expected to fail.

**That script later raced.** It now passes, but failed once in CI after large files became quicker. The file had arrived whole before the note, and 52 MiB that nobody collects rightly fill their sender's share. With the note 3 s late, the earlier build failed too.
The sender's line now stays slow, so the note is delivered at 12 MiB of the file. The verdicts and limits are the same. A second reader (a model) found a first version looser, since it restarted the sender to speed the rest up.
