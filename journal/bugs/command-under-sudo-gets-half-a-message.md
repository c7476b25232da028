# An importer under `sudo` takes part of a message for all

Found by an independent tester (a model). The feeder of `8dc26751` made it. 0.6.0 gives the whole message.

**How it shows.** The command of `recv --exec` runs its importer as another user. `recv` is stopped while that reads a message of 9 MiB. The importer sees the end of its input after what the pipe held, and goes on as if that were all. The script uses `setpriv` in place of `sudo`.

**Promise.** "If `recv` ends, its command is killed with all that it has started" (`docs/applications.md`), so that half of a message never passes for all.

**Cause.** `kill_descendants` in `src/mail/recv/guard.rs` ignores a refused signal. It kills the feeder and `tail`, which are the pipe's only writers, while the reader lives. By the code, a lost lease does the same.

**Fix.** Spare the feeder and its `tail`. They end by themselves once the pipe has no reader.

**Test.** `applications/command_under_sudo_gets_half_a_message.py`
