# The guard of `recv --exec` lets half a message pass for all

**Found by.** An independent tester (a model). Commit `6034b95d` made it.

**Promise.** [The applications' guide](../../docs/applications.md): "If `recv` ends, its command is killed with all that it has started." A recipient never gets other bytes than were sent.

**How it shows.** An importer sees its input end early, and imports what it has. The message stays in the inbox, and comes again under the same id.

- The command is `FILTER | sh import.sh`, and `recv` gets a plain `SIGTERM`. The message may be of any size.
- The guard itself is killed while the command reads a message of over 8 MiB. The command lives on.

**Cause.** `kill_descendants` (`src/mail/recv/guard.rs`) kills one generation at a time, up to 10 ms apart. So the filter dies before the script's child does.
And only the guard holds the command's input open. Before, `recv` held it too, and one signal killed the whole group.

**Fix.** The guard stops the whole tree before it kills any of it. A second process holds the pipe open, so a command whose guard alone is killed sees no end, and waits until somebody ends it.

**Tests.** `applications/stopped_pipeline_gets_half_a_message.py` and `applications/killed_guard_leaves_half_a_message.py`.
