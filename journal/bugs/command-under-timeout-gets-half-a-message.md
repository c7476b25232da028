# A command under `timeout` outlives `recv`, and gets part of a message

**Open.** Found by an independent tester (a model).

**Promise.** A recipient never gets other bytes than were sent. [The guide](../../docs/applications.md) asks for a time limit, and says: "If `recv` ends, its command is killed with all that it has started."

**How it shows.** `recv --exec "timeout 300 importer"` is stopped during a message of over 8 MiB. The importer lives on, reads what is in the pipe and then a clean end, and imports that. 0.6.0 gave it the whole message.

**Cause.** `timeout` makes a process group of its own, so the `kill -KILL 0` in `src/mail/recv/guard.rs` misses it. The guard does kill itself, which closes the pipe.

**Fix to try.** Have the guard hold the pipe until it has no reader left, and find descendants as a subreaper. Or give the command a socket, which can end with a reset.

**Test.** `applications/command_under_timeout_gets_half_a_message.py`.
