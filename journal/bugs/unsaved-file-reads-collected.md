# A file that was never saved reads `collected` once it is discarded

**Fixed.** Found by an independent tester (a model). 0.6.0 has it too.

**How it shows.** `recv --out` is stopped while it fetches a large file, and no file appears. After `recv --discard`, its sender reads `collected`.

**Promise.** "Discarded mail never reads `collected`" (`CHANGELOG.md`), which means that the recipient's program took it.

**Cause.** `PipeNotes::while_saving` in `src/mail/recv/doubt.rs` names all of a round's messages as perhaps handed over before it fetches any.

**Fix.** While it fetches, the note names only the messages that an earlier reader may have saved. It names all just before the first gets its file.

**What is left.** If `recv` is stopped after that, a discarded message still reads `collected`, as it may have been.

**Test.** `receiving/unsaved_file_reads_collected.py`
