# A stopped `recv --exec` left its command running

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The next `recv` handled newer mail, and the old command then overwrote it.

**Cause.** Nothing tied the command to `recv`.

**Fix.** The command runs in the process group of [a guard](large-mail-lies-in-tmpdir.md), which kills that group when its pipe from `recv` closes. A signal handler would have missed SIGKILL, and a parent's death signal reaches only the shell.

**Test.** `stopped_recv_leaves_its_command`. `push` expected a killed reader's command to finish, and now expects it to end.

**Cost.** One more shell for each message. A command cannot read from a terminal.
