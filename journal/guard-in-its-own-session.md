# The guard of `recv --exec` waits for one event

Earlier fixes of the guard each bred the next bug. They had two roots.

| root | what it bred | now |
| --- | --- | --- |
| The command shared a group or a session with `recv`. | [Ctrl-C](bugs/ctrl-c-leaves-half-a-message.md), [`nohup`](bugs/guard-undoes-nohup.md), [an orphaned group](bugs/guard-hangs-up-its-group.md) | The guard calls `setsid`. The end of its input is all that it hears of `recv`. |
| The guard also fed a large message, so it had to weigh "ended" against "fed". | [A killed reader](bugs/guard-kills-a-reader-and-reports-success.md), [a stuck one](bugs/detached-helper-stops-all-mail.md) | A second process feeds the pipe, and lives as long as a reader does, like a small message's file in memory. |

The first event decides. If the shell exits, its code is passed on. Anything else kills every descendant.

## Set aside

- A group of its own in the same session. A command that opened the terminal would stop for ever, where now it gets an error.
- A timer for a pipe that does not move. Any length is wrong for some importer.
- A socket in place of the pipe and its holder, since a killed writer can leave a reset and not an end. `cat | importer` turns that back into an end, and `/dev/stdin` does not open.

## Cost

A command cannot ask for a password on the terminal, as it could in 0.6, and Ctrl-Z does not pause it. A large message takes one more process. A helper that keeps the pipe keeps the encrypted copy
in `TMPDIR`. A large message is collected at exit code 0 even if something in the background has yet to read it, as a small one always was.
