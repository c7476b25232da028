# A file of 0.5 that fails after the upgrade is kept at both offices, and stops its channel for workers

Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "The part of a file that has arrived ... is erased if the file fails". The sender keeps a body until "the message fails" (docs/store.md).

**Trigger.** Plain use. A large file that 0.5 accepted is half sent at the upgrade, and is then cancelled.

**How it shows.** The file reads `failed`. The sender still has 14 MiB of it with its keys, and the recipient 4 MiB. `recv --exec` tries the piece again and again, so a later note of that channel was not handed over in 40 s. 2 of 2 runs. The control, with a file of 0.6, passes 2 of 2. docs/cli.md gives a cure by hand, `--discard` for each part, but docs/api.md tells programs to "leave them there", and the recipient is not told that the file has failed.

**Cause.** Old pieces have no `piece` in their rows, so `stop_files` (crates/protocol/src/store/outbox.rs) and `drop_unfinished` never see them. `old_pieces::join` leaves an incomplete file for ever, and `Item::require_whole` (src/mail/recv/scan.rs) fails it each time.

**Fix.** The joiner rejects the pieces once as many positions straight after the last have been skipped as the file lacks, and the channel has since had [mail of a later version](resent-file-of-05-is-rejected.md). The sender erases its copies when it hears of that. One skipped position alone would not do: it can be a cancelled note between two pieces.

**Left.** Both offices keep the pieces until the next mail of that channel arrives.

**Test.** `failed_file_of_05_stays_and_stops_its_channel.py`
