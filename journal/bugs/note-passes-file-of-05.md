# After the upgrade, `recv` saves a later note before a large file that 0.5 accepted first

Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "Messages between each sender and recipient are delivered in send order" (README, promise 4). "Files appear whole and in order" (docs/cli.md, recv).

**Trigger.** Plain use. Under 0.5, `send` a 20 MiB file and then a note, on one channel, to an office that is off. Upgrade all. The recipient runs `recv --follow --out`.

**How it shows.** It saves and collects the note first. 4 of 4 runs. The control, with both sent by 0.6, passes 2 of 2.

**Cause.** `Scan::add` (src/mail/recv/scan.rs) passes over old pieces, but does not hold back the later mail of their stream, as it does for damaged mail. `old_pieces::join` (crates/api/src/inbox/old_pieces.rs) joins them half a second and one SHA-256 later.

**Fix.** A scan that has seen every piece of a file passes over the later mail of that stream, until the office has joined them. A file with a wrong digest would then have held its stream for ever, so the office now rejects its pieces. It used to keep them, and tell nobody.

**Test.** `note_passes_file_of_05.py`
