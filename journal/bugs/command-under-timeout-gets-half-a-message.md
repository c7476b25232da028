# A command under `timeout` outlives `recv`, and gets part of a message

**Found by.** An independent tester (a model).

**Promise.** A recipient never gets other bytes than were sent. [The guide](../../docs/applications.md) asks for a time limit, and says: "If `recv` ends, its command is killed with all that it has started."

**How it shows.** `recv --exec "timeout 300 importer"` is stopped during a message of over 8 MiB. The importer lives on, reads what is in the pipe and then a clean end, and imports that. 0.6.0 gave it the whole message.

**Cause.** `timeout` makes a process group of its own, so the `kill -KILL 0` in `src/mail/recv/guard.rs` misses it. The guard does kill itself, which closes the pipe.

**Fix.** The guard was a line of shell that killed one process group. It is now a process of this program, and the command's parent. As a subreaper it finds every descendant, and it keeps the pipe open until all are dead. The command also has its terminal again.

**Test.** `applications/command_under_timeout_gets_half_a_message.py`.
