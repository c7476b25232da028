# `recv --exec` starts a command after its lease has ended, and kills it

Found by an independent tester (a model). The kill of `bb9650f4` made it.

**How it shows.** Two `recv --exec` at two members save each message under its id. The first is paused while it fetches a message. The second gets that, saves it, and is still importing when the first goes on. The first now starts its command, which empties the file, and kills it 0.1 s later. The second collects, so nothing writes the file again. A pause of the first one's member did the same in 4 of about 25 runs.

**Promise.** One claim at a time holds a message, and a command that goes by `SPLITMESH_ID` loses nothing (`docs/applications.md`).

**Cause.** `run` in `src/mail/recv/exec.rs` first asks `lease.is_lost()` after it has handed all of the message to the guard, which then starts the command.

**Fix.** It asks before the guard starts, and before each write to it.

**Test.** `receiving/command_starts_after_its_lease.py`
