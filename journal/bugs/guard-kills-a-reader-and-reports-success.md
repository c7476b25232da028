# The guard kills a reader in the background, and reports success

**Found by.** An independent tester (a model). Commit `6034b95d` made it.

**Promise.** Mail is not lost. The guard says that what a command "has left running on purpose lives on".

**How it shows.** The command of `recv --follow --exec` is `setsid -f IMPORTER`, and the importer takes 3 s to start. A message of 7 MiB is imported.
For one of 9 MiB the importer is killed, and the message reads `collected`.

**Cause.** After `LINGERING`, `run` (`src/mail/recv/guard.rs`) kills all descendants, and then exits with the command's code.

**Fix.** After exit code 0 the guard waits until the rest has been read, or the pipe is closed. A process that keeps the pipe and never reads it now holds up its reader.

**Test.** `applications/detached_importer_is_killed_and_its_mail_collected.py`.

**Since then.** That fix was [replaced](../guard-in-its-own-session.md). The test stands.
